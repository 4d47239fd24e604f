package deployment_test

import (
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/test/processtest"
)

// listGRPCURLs returns the URLs of a node's client port and of its gRPC port.
func (d *deployment) listGRPCURLs(index int) []string {
	d.t.Helper()
	client := adminv1.NewAdminServiceClient(d.newHTTPClient("operator"), d.getURL(index))
	response, err := client.GetNodeStatus(processtest.NewWaitContext(d.t), connect.NewRequest(&adminv1.GetNodeStatusRequest{}))
	processtest.RequireNoError(d.t, err)
	return []string{d.getURL(index), response.Msg.Status.GrpcUrl}
}

func checkGRPCRights(d *deployment) {
	const missingMethod = freightPath + "Missing"
	for _, url := range d.listGRPCURLs(0) {
		connection, err := grpc.NewClient("passthrough:///"+strings.TrimPrefix(url, "https://"), grpc.WithNoProxy(),
			grpc.WithTransportCredentials(credentials.NewTLS(d.newTLSConfig())))
		processtest.RequireNoError(d.t, err)
		for method, rights := range map[string]string{
			"/grpc.health.v1.Health/Check":      "none unknown application operator",
			transactionPath + "DescribeCluster": "application operator",
			freightPath + "Quote":               "application",
			adminPath + "GetNodeStatus":         "operator",
			missingMethod:                       "application",
		} {
			for _, caller := range []struct {
				name, token string
				refusal     codes.Code
			}{
				{"none", "", codes.Unauthenticated},
				{"unknown", "fencetx_unknown", codes.Unauthenticated},
				{"application", d.getToken("application"), codes.PermissionDenied},
				{"operator", d.getToken("operator"), codes.PermissionDenied},
			} {
				expected := caller.refusal
				if strings.Contains(rights, caller.name) {
					expected = map[bool]codes.Code{false: codes.OK, true: codes.Unimplemented}[method == missingMethod]
				}
				ctx := metadata.AppendToOutgoingContext(processtest.NewWaitContext(d.t), "authorization", strings.TrimSpace("Bearer "+caller.token))
				if err := connection.Invoke(ctx, method, &emptypb.Empty{}, &emptypb.Empty{}); status.Code(err) != expected {
					d.t.Errorf("%s%s as %s returned %v, expected %s", url, method, caller.name, err, expected)
				}
				// Another node may have accepted the earlier attempt.
				err := connection.Invoke(metadata.AppendToOutgoingContext(ctx, "x-envoy-attempt-count", "2"), method, &emptypb.Empty{}, &emptypb.Empty{})
				if expected != codes.OK && status.Code(err) != codes.Unknown {
					d.t.Errorf("a retry of %s%s as %s returned %v, expected an unknown outcome", url, method, caller.name, err)
				}
			}
		}
		processtest.RequireNoError(d.t, connection.Close())
	}
}
