package freightservice_test

import (
	"net/http"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight/freightservice"
	"github.com/galloway-freight/fencetx/freight/freightv1"
)

func TestReflectionAndHealthCoverTheMountedServices(t *testing.T) {
	builtInServices := []protoreflect.FullName{"fencetx.admin.v1.AccessService", "fencetx.admin.v1.AdminService", "fencetx.admin.v1.BackupService",
		"fencetx.admin.v1.DirectoryService", "fencetx.v1.TransactionService", grpchealth.HealthV1ServiceName}
	for name, testCase := range map[string]struct {
		application fencetx.Application
		expected    []protoreflect.FullName
	}{
		"mounted": {freightservice.NewApplication(), slices.Insert(slices.Clone(builtInServices), 4, freightv1.FreightServiceName)},
		// The binary has the descriptor of FreightService, and the catch-all route matches its paths.
		"not mounted": {fencetx.Application{Mount: func(mux *http.ServeMux, _ *fencetx.Client) { mux.Handle("/", http.NotFoundHandler()) }}, builtInServices},
	} {
		t.Run(name, func(t *testing.T) {
			url := fencetxtest.Start(t, testCase.application, fencetxtest.Options{StableLeaders: true}).GetURL(0)
			transport := &http.Transport{Protocols: &http.Protocols{}}
			transport.Protocols.SetUnencryptedHTTP2(true)
			httpClient := &http.Client{Transport: transport}
			stream := grpcreflect.NewClient(httpClient, url, connect.WithGRPC()).NewStream(t.Context())
			health := grpchealth.NewClient(httpClient, url, connect.WithGRPC())

			services, err := stream.ListServices()
			if err != nil || !slices.Equal(services, testCase.expected) {
				t.Errorf("services = %v, %v; expected %v", services, err, testCase.expected)
			}
			for _, service := range services {
				if files, err := stream.FileContainingSymbol(service); err != nil || len(files) == 0 {
					t.Errorf("descriptors of %s: %d files, error %v", service, len(files), err)
				}
			}
			for _, service := range append(services, "") {
				if response, err := health.Check(t.Context(), &grpchealth.CheckRequest{Service: string(service)}); err != nil ||
					response.Status != grpchealth.StatusServing {
					t.Errorf("health of %q = %v, %v; expected serving", service, response, err)
				}
			}
			if _, err := health.Check(t.Context(), &grpchealth.CheckRequest{Service: "absent.Service"}); connect.CodeOf(err) != connect.CodeNotFound {
				t.Errorf("health of an absent service: error = %v; expected not_found", err)
			}
			if _, err := stream.Close(); err != nil {
				t.Error(err)
			}
		})
	}
}
