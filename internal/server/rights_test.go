package server

import (
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/internal/security/auth"
)

func TestOnlyRenewalsTakeTheirReserve(t *testing.T) {
	path := filepath.Join(t.TempDir(), "clients.toml")
	token, hash := auth.NewToken()
	checkNoError(t, os.WriteFile(path, []byte("clients = [{name = 'backup', rights = ['backup'], token-sha256 = '"+hash+"'}]"), 0o600))
	authenticator, err := auth.NewAuthenticator(path, nil)
	checkNoError(t, err)
	for target, isExpected := range map[string]bool{
		rpc.TransactionServiceRenewProcedure: true, keepAlivePath: true, keepAlivePath + "?a": true,
		rpc.TransactionServiceRunProcedure + "?/Renew": false, "/subscriptions/Renew": false, "/dashboard/KeepAlive": false,
	} {
		request := httptest.NewRequest("POST", target, nil)
		request.Header.Set("Authorization", "Bearer "+token)
		backupCaller, err := authenticator.AuthenticateRequest(request)
		checkNoError(t, err)
		if actual, forBackup := isRenewal(auth.Anonymous, request), isRenewal(backupCaller, request); actual != isExpected || forBackup {
			t.Errorf("%s: isRenewal is %t with all rights and %t with the right backup, expected %t and false", target, actual, forBackup, isExpected)
		}
	}
}
