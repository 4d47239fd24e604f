package admin

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/bootstrap"
	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/txerror"
)

// BootstrapAdvice tells an operator what nodes with empty data directories wait for.
const BootstrapAdvice = "if the cluster is new, start all its nodes and run `fencetx bootstrap`; " +
	"otherwise start the nodes that have its data"

// Bootstrap creates the cluster unless it exists. It waits for every node, also the called one, until ctx ends, and
// passes each reason for a wait to onWait.
func (c *Client) Bootstrap(ctx context.Context, onWait func(reason string)) (*adminv1.BootstrapResponse, error) {
	var isCreated bool
	var waitReason string
	for {
		step, err := callMethod(ctx, c, c.service.Bootstrap, &adminv1.BootstrapRequest{})
		isCreated = isCreated || step.GetIsCreated()
		switch {
		case err == nil && step.WaitReason == "":
			step.IsCreated = isCreated
			return step, nil
		case err == nil:
			waitReason = step.WaitReason
		case ctx.Err() != nil && waitReason != "":
		case txerror.Convert(err).Code == txerror.Unavailable:
			waitReason = err.Error()
		default:
			return nil, err
		}
		onWait(waitReason)
		select {
		case <-ctx.Done():
			return nil, txerror.New(txerror.Unavailable, "the bootstrap is not complete, so repeat it; it was waiting for: %s", waitReason)
		case <-time.After(stepInterval):
		}
	}
}

// EncodeBootstrapPlan converts plan to its message.
func EncodeBootstrapPlan(plan bootstrap.Plan) *adminv1.BootstrapPlan {
	return &adminv1.BootstrapPlan{InstanceNonce: plan.Instance.Nonce, InstanceCreatedAtMs: plan.Instance.CreatedAt,
		Token: uint64(plan.Token), GroupCount: uint32(plan.GroupCount),
		PendingTokens:    container.ConvertSlice(plan.PendingTokens, func(token generation.Token) uint64 { return uint64(token) }),
		Process:          uint64(plan.Process),
		PendingProcesses: container.ConvertSlice(plan.PendingProcesses, func(id bootstrap.ProcessID) uint64 { return uint64(id) })}
}

// DecodeBootstrapPlan is the inverse of EncodeBootstrapPlan. A nil message gives the zero value.
func DecodeBootstrapPlan(message *adminv1.BootstrapPlan) bootstrap.Plan {
	convertToken := func(token uint64) generation.Token { return generation.Token(token) }
	convertProcess := func(id uint64) bootstrap.ProcessID { return bootstrap.ProcessID(id) }
	return bootstrap.Plan{Instance: instance.ID{Nonce: message.GetInstanceNonce(), CreatedAt: message.GetInstanceCreatedAtMs()},
		Token: convertToken(message.GetToken()), GroupCount: int(message.GetGroupCount()),
		PendingTokens: container.ConvertSlice(message.GetPendingTokens(), convertToken),
		Process:       convertProcess(message.GetProcess()), PendingProcesses: container.ConvertSlice(message.GetPendingProcesses(), convertProcess)}
}

// describeEmptyNodes takes those of answeringCount nodes that have no instance.
func describeEmptyNodes(emptyNodes []*adminv1.NodeStatus, answeringCount int) (problems []string) {
	if answeringCount > 0 && len(emptyNodes) == answeringCount {
		return []string{"every node that answers has an empty data directory; " + BootstrapAdvice}
	}
	for _, node := range emptyNodes {
		if len(node.AwaitedPeers) > 0 {
			problems = append(problems, fmt.Sprintf("node %s has a new data directory, and waits for %s to learn the cluster's instance",
				node.Name, strings.Join(node.AwaitedPeers, ", ")))
		}
	}
	return problems
}
