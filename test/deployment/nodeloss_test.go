package deployment_test

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/test/processtest"
)

func TestCrashingRequestSparesTheOtherNodes(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		entryIndex  int
		sendRequest func(context.Context, *fencetx.Client) error
	}{
		"Run": {0, runCrashingProcedure},
		// The last node hosts no coordinator, so it forwards each attempt.
		"Forwarded": {5, runCrashingProcedure},
		"RunTransaction": {0, func(ctx context.Context, client *fencetx.Client) error {
			return client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
				_, err := crashNode.Call(ctx, tx, fencetx.Key{}, struct{}{})
				return err
			})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			d := startDeployment(t, "", 3)
			err := testCase.sendRequest(processtest.NewWaitContext(t), d.dialNode(testCase.entryIndex, "application"))
			if failure, isTyped := errors.AsType[*fencetx.Error](err); !isTyped || failure.Reason != "repeated_node_loss" {
				t.Errorf("the request returned %v, expected the reason repeated_node_loss", err)
			}
			liveCount := 0
			for index := range d.nodes {
				if status, _ := sendRequest(d.newHTTPClient(""), d.getURL(index)+"/livez", ""); status == http.StatusOK {
					liveCount++
				}
			}
			if liveCount != len(d.nodes)-2 {
				t.Errorf("%d of %d nodes run, expected all but 2", liveCount, len(d.nodes))
			}
		})
	}
}

func runCrashingProcedure(ctx context.Context, client *fencetx.Client) error {
	_, err := crashNode.Run(ctx, client, struct{}{}, fencetx.WithIdempotencyKey("key"))
	return err
}
