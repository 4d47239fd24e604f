package server

import (
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/galloway-freight/fencetx/directgrpc"
)

const (
	// healthCheckPattern is a probe like readinessPattern, so it needs no credentials.
	healthCheckPattern   = "POST /" + grpchealth.HealthV1ServiceName + "/Check"
	reflectionPathPrefix = "/grpc.reflection."
	// maxServiceQueryBytes bounds a health or reflection request, which holds one name.
	maxServiceQueryBytes = 4 << 10
)

// mountServiceDescriptions adds gRPC health and reflection to mux. They cover the services of mux and,
// if it is a ServeMux, those of application.
func (s *Server) mountServiceDescriptions(mux *http.ServeMux, application http.Handler) {
	names := append(listServices(mux), grpchealth.HealthV1ServiceName)
	if applicationMux, ok := application.(*http.ServeMux); ok {
		names = append(names, listServices(applicationMux)...)
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	sizeLimit := connect.WithHandlerOptions(connect.WithReadMaxBytes(maxServiceQueryBytes), connect.WithCompression("gzip",
		func() connect.Decompressor { return new(queryDecompressor) }, func() connect.Compressor { return gzip.NewWriter(io.Discard) }))
	_, healthHandler := grpchealth.NewHandler(healthChecker{s, names}, sizeLimit, connect.WithCompressMinBytes(maxServiceQueryBytes))
	mux.Handle(directgrpc.ReportTruncation(healthCheckPattern, healthHandler))
	reflector := grpcreflect.NewStaticReflector(names...)
	mux.Handle(directgrpc.ReportTruncation(grpcreflect.NewHandlerV1(reflector, sizeLimit)))
	mux.Handle(directgrpc.ReportTruncation(grpcreflect.NewHandlerV1Alpha(reflector, sizeLimit)))
}

// queryDecompressor ends a message one byte above maxServiceQueryBytes. Connect would decompress all of a larger one to
// report its size, which is up to 8 MB for a request without a token.
type queryDecompressor struct {
	io.LimitedReader
	source gzip.Reader
}

// Reset implements connect.Decompressor.
func (d *queryDecompressor) Reset(compressed io.Reader) error {
	d.R, d.N = &d.source, maxServiceQueryBytes+1
	return d.source.Reset(compressed)
}

// Close implements connect.Decompressor.
func (d *queryDecompressor) Close() error { return d.source.Close() }

// listServices returns the protobuf services in this binary that have a route in mux. A ServeMux cannot
// list its routes, and asking it spares an application a second list of its services.
func listServices(mux *http.ServeMux) (names []string) {
	for _, route := range listMethodRoutes(mux) {
		if strings.Contains(route.pattern, "/"+route.service+"/") {
			names = append(names, route.service)
		}
	}
	return slices.Compact(names)
}

// findApplicationMethods returns the paths of the methods that mux passes to the application, so that their requests
// need no search of mux.
func findApplicationMethods(mux *http.ServeMux) map[string]bool {
	paths := map[string]bool{}
	for _, route := range listMethodRoutes(mux) {
		paths[route.path] = route.pattern == applicationPattern
	}
	return paths
}

// methodRoute is a protobuf method, and the pattern of a ServeMux that matches a POST to it.
type methodRoute struct{ service, path, pattern string }

func listMethodRoutes(mux *http.ServeMux) (routes []methodRoute) {
	for file := range protoregistry.GlobalFiles.RangeFiles {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			for index := range service.Methods().Len() {
				path := fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(index).Name())
				_, pattern := mux.Handler(&http.Request{Method: http.MethodPost, URL: &url.URL{Path: path}})
				routes = append(routes, methodRoute{string(service.FullName()), path, pattern})
			}
		}
	}
	return routes
}

// healthChecker reports the node's readiness for each of its services, and for the empty name.
type healthChecker struct {
	server       *Server
	serviceNames []string
}

// Check implements grpchealth.Checker.
func (c healthChecker) Check(_ context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if request.Service != "" && !slices.Contains(c.serviceNames, request.Service) {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("this node has no service %q", request.Service))
	}
	if c.server.isDraining.Load() || !c.server.hasEnoughReplicas(false) {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}
