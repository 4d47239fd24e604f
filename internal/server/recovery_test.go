package server

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// sendRecoveryStep sends a step as JSON in one request. Five sites may have 1,024 shards each.
func TestLargeRecoveryPlanFitsAdminRequest(t *testing.T) {
	const groupCount = 5 * 1024
	plan, voters := &recovery.Plan{Lost: []ident.NodeID{1, 2}}, []ident.NodeID{3, 4, 5}
	for id := range ident.GroupID(groupCount) {
		plan.Groups = append(plan.Groups, recovery.GroupPlan{ID: id + 1, Descriptor: topology.NewDescriptor(voters...), StartTerm: 2, Kept: voters[:1], MayLoseCommits: true})
	}
	encoded, err := json.Marshal(recovery.Step{Plan: plan})
	checkNoError(t, err)
	var violation error
	if len(encoded) > maxAdminRequestBytes {
		violation = fmt.Errorf("the plan of %d groups has %d bytes, above maxAdminRequestBytes %d", groupCount, len(encoded), maxAdminRequestBytes)
	}
	knownbug.ExpectFailure(t, "recovery-plan-exceeds-request-limit", violation)
}
