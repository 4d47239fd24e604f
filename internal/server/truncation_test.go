package server

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
)

func TestTruncatedMessageOfABuiltInServiceIsAnInvalidArgument(t *testing.T) {
	layout := newLayout(t, false)
	server := startServer(t, layout, 0)
	transport := &http.Transport{Protocols: &http.Protocols{}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	const emptyMessage, truncatedMessage = "\x00\x00\x00\x00\x00", "\x00\x00\x00\x00\x09ab"
	const listServicesMessage = "\x00\x00\x00\x00\x02\x3a\x00"
	for _, url := range []string{layout.Nodes[0].URL, server.getGRPCURL()} {
		for _, call := range []struct{ path, body string }{
			{"/fencetx.admin.v1.AdminService/GetTopology", truncatedMessage},
			{"/fencetx.admin.v1.AdminService/GetTopology", emptyMessage[:3]},
			{"/grpc.health.v1.Health/Check", truncatedMessage},
			{"/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", listServicesMessage + truncatedMessage},
			{"/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo", truncatedMessage},
		} {
			response, err := (&http.Client{Transport: transport}).Post(url+call.path, "application/grpc", strings.NewReader(call.body))
			checkNoError(t, err)
			_, err = io.Copy(io.Discard, response.Body)
			checkNoError(t, errors.Join(err, response.Body.Close()))
			expected := fmt.Sprintf("%d", connect.CodeInvalidArgument)
			if status := cmp.Or(response.Trailer.Get("Grpc-Status"), response.Header.Get("Grpc-Status")); status != expected {
				t.Errorf("%s%s has the status %q for %q, expected %s", url, call.path, status, call.body, expected)
			}
		}
	}
}
