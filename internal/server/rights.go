package server

import (
	"net/http"
	"strings"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/protocol/exchange"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/internal/server/dashboard"
	"github.com/galloway-freight/fencetx/internal/server/limit"
	"github.com/galloway-freight/fencetx/internal/server/quarantine"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// applicationDescriptionPath only describes the application to the dashboard.
	applicationDescriptionPath = "/application/dashboard.json"
	keepAlivePath              = "/fencetx.freight.v1.FreightService/KeepAlive"
)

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
	keepAlivePath: true,
	"/fencetx.freight.v1.FreightService/CommitHold": true,
	"/fencetx.freight.v1.FreightService/AbortHold":  true,
}

// authorizeRoute checks the rights, the list of methods and the rate limit of caller, whose request matches pattern.
// It reports whether the request belongs in the audit log.
func authorizeRoute(caller *auth.Caller, pattern string, request *http.Request) (isAudited bool, err error) {
	// An exemption depends on escapedPath, because a ServeMux passes a path with an escaped slash to its catch-all route.
	path, escapedPath := request.URL.Path, request.URL.EscapedPath()
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
	switch {
	case pattern == metricsPattern:
		err = caller.CheckRight(auth.RightMetrics)
	case pattern == applicationPattern && (isRead && escapedPath == exchange.Path || strings.HasPrefix(escapedPath, "/"+rpc.TransactionServiceName+"/")):
		// The transaction service authorizes and counts each of its requests.
		return false, caller.CheckRight(auth.RightApplication, auth.RightBackup)
	case strings.HasPrefix(pattern, reflectionPathPrefix), pattern == applicationPattern && isRead && escapedPath == applicationDescriptionPath:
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
	if err == nil && !holdRoutes[escapedPath] {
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

// isRenewal reports whether request keeps the open transactions of caller alive.
func isRenewal(caller *auth.Caller, request *http.Request) bool {
	path, _, _ := strings.Cut(request.RequestURI, "?")
	return (path == rpc.TransactionServiceRenewProcedure || path == keepAlivePath) && caller.HasRight(auth.RightApplication)
}

// isObservation reports whether a request that matches pattern only reads the status of the cluster.
func isObservation(pattern string, request *http.Request) bool {
	return pattern == metricsPattern || pattern != applicationPattern && getOperatorRight(pattern, request.URL.Path) == auth.RightViewer
}

// queueObservations passes the requests of caller to next within the limits of auth.Caller.RunObservation.
func queueObservations(caller *auth.Caller, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := caller.RunObservation(request.Context(), func() { next.ServeHTTP(writer, request) }); err != nil {
			limit.WriteError(writer, request, err)
		}
	})
}
