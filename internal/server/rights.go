package server

import (
	"net/http"
	"strings"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/protocol/exchange"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/internal/server/dashboard"
	"github.com/galloway-freight/fencetx/internal/server/quarantine"
	"github.com/galloway-freight/fencetx/txerror"
)

// applicationDescriptionPath only describes the application to the dashboard.
const applicationDescriptionPath = "/application/dashboard.json"

// routeRights has the operator's methods that a lesser right opens. Every other one needs auth.RightOperator, so a new
// endpoint is protected by default.
var routeRights = map[string]auth.Right{
	adminv1.AdminServiceGetNodeStatusProcedure:    auth.RightViewer,
	adminv1.AdminServiceGetClusterStatusProcedure: auth.RightViewer,
	adminv1.AdminServiceGetSiteStatusProcedure:    auth.RightViewer,
	adminv1.AdminServiceGetOverviewProcedure:      auth.RightViewer,
	adminv1.AdminServiceGetLoadProcedure:          auth.RightViewer,
	adminv1.AdminServiceListTransactionsProcedure: auth.RightViewer,
	adminv1.AdminServiceGetTransactionProcedure:   auth.RightViewer,
	adminv1.AdminServiceGetLocksProcedure:         auth.RightViewer,
	adminv1.AdminServiceGetTopologyProcedure:      auth.RightViewer,
	adminv1.BackupServiceGetBackupProcedure:       auth.RightViewer,
}

// nodeRoutes has the methods that only a node may call. An operator could otherwise add a token or an audit entry unrecorded.
var nodeRoutes = map[string]bool{
	adminv1.AccessServiceExchangeTokensProcedure:   true,
	adminv1.AccessServiceCopyAuditEntriesProcedure: true,
	quarantine.Path: true,
}

// holdRoutes has freight's methods that renew or end a hold. A rate limit would abort the hold, or prolong its locks.
var holdRoutes = map[string]bool{
	"/fencetx.freight.v1.FreightService/KeepAlive":  true,
	"/fencetx.freight.v1.FreightService/CommitHold": true,
	"/fencetx.freight.v1.FreightService/AbortHold":  true,
}

// authorizeRoute checks the rights, the list of methods and the rate limit of caller, whose request matches pattern.
// It reports whether the request belongs in the audit log.
func authorizeRoute(caller *auth.Caller, pattern string, request *http.Request) (isAudited bool, err error) {
	path := request.URL.Path
	switch {
	case pattern == metricsPattern:
		err = caller.CheckRight(auth.RightMetrics)
	case pattern == applicationPattern && (path == exchange.Path || strings.HasPrefix(path, "/"+rpc.TransactionServiceName+"/")):
		// The transaction service authorizes and counts each of its requests.
		return false, caller.CheckRight(auth.RightApplication, auth.RightBackup)
	case strings.HasPrefix(pattern, reflectionPathPrefix), pattern == applicationPattern && path == applicationDescriptionPath:
		return false, caller.CheckRight(auth.RightApplication, auth.RightViewer)
	case pattern == applicationPattern:
		err = caller.CheckRight(auth.RightApplication)
	case nodeRoutes[path] && !caller.IsNode() && caller != auth.Anonymous:
		err = txerror.New(txerror.PermissionDenied, "only a node may call %s", path)
	default:
		isAudited, err = caller.GetIdentity() != nil, caller.CheckRight(getOperatorRight(pattern, path))
	}
	if err == nil {
		err = caller.CheckPath(path)
	}
	if err == nil && !holdRoutes[path] {
		err = caller.CountRequest()
	}
	return isAudited, err
}

func getOperatorRight(pattern, path string) auth.Right {
	if pattern == "GET "+dashboard.Path || pattern == homePattern {
		return auth.RightViewer
	}
	if right, exists := routeRights[path]; exists {
		return right
	}
	return auth.RightOperator
}
