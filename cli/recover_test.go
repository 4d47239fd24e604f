package cli

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

func TestRecoverChecksSourceRelease(t *testing.T) {
	gateway := httptest.NewServer(http.NotFoundHandler())
	defer gateway.Close()
	r := recovery{client: admin.NewClient(gateway.URL), reachableNodes: []*adminv1.NodeStatus{
		{Name: "upgraded", MaxVersion: 6, ClusterVersion: 4}, {Name: "earlier", MaxVersion: 4, ClusterVersion: 4}}}
	for source, expectsRefusal := range map[string]bool{"upgraded": false, "earlier": true} {
		err := r.startRecovery(t.Context(), &adminv1.GroupRecovery{Group: "shard", Node: source})
		if err == nil || strings.Contains(err.Error(), "restart it with this release") != expectsRefusal {
			t.Errorf("source %s: the error is %v, expectsRefusal=%t", source, err, expectsRefusal)
		}
	}
}
