package admin

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

func TestLossIsNotDatedAfterItsEvidence(t *testing.T) {
	evidence := &adminv1.LossEvidence{ReceiveTime: &timestamppb.Timestamp{Seconds: 20}}
	for logSeconds, expected := range map[int64]string{10: "commits after 1970-01-01T00:00:10Z", 30: "commits of any age"} {
		if text := DescribeLoss(&timestamppb.Timestamp{Seconds: logSeconds}, evidence); !strings.HasPrefix(text, expected) {
			t.Errorf("the loss of a log that ends at %d s is %q, expected the prefix %q", logSeconds, text, expected)
		}
	}
}
