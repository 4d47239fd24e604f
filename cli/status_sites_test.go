package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

func TestStatusOfALargeClusterIsShortAndPreviewsNoRecovery(t *testing.T) {
	status := &adminv1.ClusterStatus{ClusterId: "large"}
	for index := range 3000 {
		site, name := fmt.Sprint("site-", index/75), fmt.Sprint("node-", index)
		if index%75 == 0 {
			status.Sites = append(status.Sites, site)
		}
		if index%10 == 0 {
			status.UnreachableNodes = append(status.UnreachableNodes, &adminv1.UnreachableNode{Name: name, Site: site, Error: "timeout"})
			status.LeaderlessGroups = append(status.LeaderlessGroups, fmt.Sprint("group-", index))
		} else {
			status.Nodes = append(status.Nodes, &adminv1.NodeStatus{Name: name, Site: site, Instance: "1", IsReady: index != 1})
		}
	}
	// A call of the nil planner would panic.
	status.RecoveryAdvice = fetchRecoveryAdvice(t.Context(), nil, status)
	text := formatClusterStatus(status)
	if lineCount := strings.Count(text, "\n"); lineCount > 70 {
		t.Errorf("the status has %d lines, expected at most 70", lineCount)
	}
	for _, expected := range []string{"2700 of 3000 reachable", "... and 290 more", "group-790 and 220 more", "site-0 66 1 8 ", "previews a recovery"} {
		if !strings.Contains(strings.Join(strings.Fields(text), " "), expected) {
			t.Errorf("the status lacks %q:\n%s", expected, text)
		}
	}
}
