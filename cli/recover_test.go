package cli

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

func TestWaitForServiceEndsAtFrozenNode(t *testing.T) {
	body, err := proto.Marshal(&adminv1.GetClusterStatusResponse{Status: &adminv1.ClusterStatus{
		Nodes: []*adminv1.NodeStatus{{Name: "a", Directory: &adminv1.DirectoryStatus{Phase: "frozen"}}}}})
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/proto")
		_, _ = writer.Write(body)
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client := admin.NewClient(server.URL)
	if err := waitForService(ctx, client, nil); err == nil || !strings.Contains(err.Error(), "has frozen node a") {
		t.Errorf("the error is %v, expected one that names the frozen node", err)
	}
	if err := waitForService(ctx, client, []string{"a"}); err != nil {
		t.Errorf("a frozen node that is lost caused the error %v", err)
	}
}
