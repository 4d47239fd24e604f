package server

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// version4Service is a node whose release checks no recovery.
type version4Service struct {
	adminv1.UnimplementedAdminServiceHandler
}

func (version4Service) GetNodeStatus(context.Context,
	*connect.Request[adminv1.GetNodeStatusRequest]) (*connect.Response[adminv1.GetNodeStatusResponse], error) {
	return connect.NewResponse(&adminv1.GetNodeStatusResponse{Status: &adminv1.NodeStatus{ClusterVersion: 4, MaxVersion: 4}}), nil
}

func TestRecoveryIsNotForwardedToVersion4(t *testing.T) {
	_, handler := adminv1.NewAdminServiceHandler(version4Service{})
	source := httptest.NewServer(handler)
	defer source.Close()
	err := forwardRecovery(t.Context(), admin.NewClientWith(source.Client(), source.URL), &adminv1.RecoverGroupRequest{})
	if err == nil || !strings.Contains(err.Error(), "restart it with this release") {
		t.Fatalf("the error is %v, expected a refusal of the source's release", err)
	}
}
