package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// The limits on the size of an answer.
const (
	DefaultListLimit = 50
	MaxListLimit     = 1000
	// MaxTreeElements bounds the activities, and the locks, of one transaction.
	MaxTreeElements = 1000
	MaxRecords      = 50
	// MaxRecordLocks bounds the locks, and the waiters, of one record.
	MaxRecordLocks = 100

	maxUnreachableNames = 20
)

type coveredResponse interface{ GetCoverage() *adminv1.Coverage }

// gatherResponses sends a request to each of nodes in parallel, and passes the responses to merge one at a time.
func gatherResponses[Response coveredResponse](ctx context.Context, cluster Cluster, nodes []ident.NodeID,
	send func(context.Context, *Client, *adminv1.Target) (Response, error), merge func(Response)) *adminv1.Coverage {
	return gatherWithTimeout(ctx, cluster, nodes, nodeTimeout, send, merge)
}

func gatherWithTimeout[Response coveredResponse](ctx context.Context, cluster Cluster, nodes []ident.NodeID, timeout time.Duration,
	send func(context.Context, *Client, *adminv1.Target) (Response, error), merge func(Response)) *adminv1.Coverage {
	coverage := &adminv1.Coverage{}
	var mutex sync.Mutex
	var requests errgroup.Group
	requests.SetLimit(maxConcurrentRequests)
	for _, id := range nodes {
		requests.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			member := cluster.GetMember(id)
			response, err := send(ctx, NewClientWith(cluster.HTTPClient, member.GetClientURL()), &adminv1.Target{ClusterId: cluster.ID, Node: member.Name})
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				AddUnreachable(coverage, member.Name)
			} else {
				coverage.IsTruncated = coverage.IsTruncated || response.GetCoverage().GetIsTruncated()
				merge(response)
			}
			return nil
		})
	}
	_ = requests.Wait() // The requests report through coverage.
	return coverage
}

// AddUnreachable adds the node called name to coverage.
func AddUnreachable(coverage *adminv1.Coverage, name string) {
	coverage.UnreachableCount++
	index, _ := slices.BinarySearch(coverage.UnreachableNodes, name)
	names := slices.Insert(coverage.UnreachableNodes, index, name)
	coverage.UnreachableNodes = names[:min(len(names), maxUnreachableNames)]
}

// truncateList keeps the first limit elements of *list, in the order of compare, and reports whether there were more.
func truncateList[T any](list *[]T, limit int, compare func(left, right T) int) (isTruncated bool) {
	slices.SortStableFunc(*list, compare)
	isTruncated = len(*list) > limit
	*list = slices.Delete(*list, min(len(*list), limit), len(*list))
	return isTruncated
}

// MergeTransactions adds transactions to result and keeps the limit oldest. A transaction appears
// once, as its root describes it if that is known.
func MergeTransactions(result *adminv1.ListTransactionsResponse, transactions []*adminv1.Transaction, limit int) {
	byID := map[string]*adminv1.Transaction{}
	for _, next := range slices.Concat(result.Transactions, transactions) {
		switch known := byID[next.Id]; {
		case known == nil || next.Node != "":
			byID[next.Id] = next
		case known.Node == "":
			known.ShardCount += next.ShardCount
			// "in-doubt" precedes "orphaned".
			known.State = min(known.State, next.State)
		}
	}
	result.Transactions = slices.Collect(maps.Values(byID))
	if truncateList(&result.Transactions, limit, func(left, right *adminv1.Transaction) int {
		return cmp.Or(cmp.Compare(right.Age.AsDuration(), left.Age.AsDuration()), cmp.Compare(left.Id, right.Id))
	}) {
		result.Coverage = &adminv1.Coverage{IsTruncated: true}
	}
}

// GatherTransactions lists the request.Limit oldest transactions. Unless cluster is a delegation, its status selects
// the nodes to ask and tells them which lock holders are orphans.
func GatherTransactions(ctx context.Context, cluster Cluster, request *adminv1.ListTransactionsRequest) *adminv1.ListTransactionsResponse {
	var status *adminv1.ClusterStatus
	var nodes []ident.NodeID
	if request = proto.CloneOf(request); cluster.delegatedNodes == nil {
		status = GatherClusterStatus(ctx, cluster)
		nodes, request.OrphanedTerms = selectTransactionHosts(cluster, status, request.OrphansOnly)
	}
	result := &adminv1.ListTransactionsResponse{}
	coverage := gatherBySite(ctx, cluster, nodes, func(ctx context.Context, client *Client, target *adminv1.Target) (*adminv1.ListTransactionsResponse, error) {
		targeted := proto.CloneOf(request)
		targeted.Target = target
		return client.ListTransactions(ctx, targeted)
	}, func(response *adminv1.ListTransactionsResponse) {
		MergeTransactions(result, response.Transactions, int(request.Limit))
	})
	for _, node := range status.GetUnreachableNodes() {
		AddUnreachable(coverage, node.Name)
	}
	coverage.IsTruncated = coverage.IsTruncated || result.Coverage.GetIsTruncated()
	result.Coverage = coverage
	return result
}

// selectTransactionHosts returns the nodes that have a transaction to list, and the terms whose lock holders are orphans.
func selectTransactionHosts(cluster Cluster, status *adminv1.ClusterStatus, isOrphansOnly bool) (nodes []ident.NodeID, orphanedTerms []*adminv1.CoordinatorTerm) {
	leaderTerms, isHost, isListed := findLeaderTerms(status.Nodes), map[string]bool{}, map[[2]uint32]bool{}
	for _, node := range status.Nodes {
		for _, usage := range node.Coordinators {
			hasOrphans := leaderTerms.isOrphaned(usage) && usage.LockHolders > 0
			if term := [2]uint32{usage.CoordinatorId, usage.Term}; hasOrphans && !isListed[term] {
				isListed[term] = true
				orphanedTerms = append(orphanedTerms, &adminv1.CoordinatorTerm{CoordinatorId: usage.CoordinatorId, Term: usage.Term})
			}
			if hasOrphans || usage.IsUnextended || usage.InDoubt > 0 || usage.Roots > 0 && !isOrphansOnly {
				isHost[node.Name] = true
			}
		}
	}
	return slices.DeleteFunc(listNodes(cluster), func(id ident.NodeID) bool { return !isHost[cluster.GetMember(id).Name] }), orphanedTerms
}

func listNodes(cluster Cluster) (ids []ident.NodeID) {
	for _, node := range cluster.GetTopology().ListMembers() {
		ids = append(ids, node.ID)
	}
	return ids
}

// listReplicas returns the nodes that may lead one of groups.
func listReplicas(cluster Cluster, groups ...ident.GroupID) (ids []ident.NodeID) {
	for _, group := range groups {
		ids = append(ids, cluster.GetTopology().GetGroup(group).Replicas...)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// ComparePaths orders formatted activity paths depth first, and siblings by their index.
func ComparePaths(left, right string) int {
	return slices.CompareFunc(strings.Split(left, "/"), strings.Split(right, "/"), func(left, right string) int {
		return cmp.Or(cmp.Compare(len(left), len(right)), cmp.Compare(left, right))
	})
}

// GatherTransaction asks every node for its part of the transaction id, because an orphan's root no longer names them.
func GatherTransaction(ctx context.Context, cluster Cluster, id ident.TransactionID) *adminv1.GetTransactionResponse {
	result, isTruncated := &adminv1.GetTransactionResponse{}, false
	result.Coverage = gatherBySite(ctx, cluster, listNodes(cluster), func(ctx context.Context, client *Client, target *adminv1.Target) (*adminv1.GetTransactionResponse, error) {
		return client.GetTransaction(ctx, &adminv1.GetTransactionRequest{Target: target, Id: id.String()})
	}, func(response *adminv1.GetTransactionResponse) {
		result.Root, result.Holders = cmp.Or(result.Root, response.Root), append(result.Holders, response.Holders...)
		if len(response.Activities) > 0 {
			result.Activities = mergeActivities(slices.Concat(result.Activities, response.Activities))
			isTruncated = truncateList(&result.Activities, MaxTreeElements, func(left, right *adminv1.Activity) int { return ComparePaths(left.Path, right.Path) }) || isTruncated
		}
		if len(response.Locks) > 0 {
			result.Locks = append(result.Locks, response.Locks...)
			isTruncated = truncateList(&result.Locks, MaxTreeElements, func(left, right *adminv1.Lock) int { return ComparePaths(left.Owner, right.Owner) }) || isTruncated
		}
	})
	slices.SortFunc(result.Holders, func(left, right *adminv1.Holder) int { return cmp.Compare(left.Shard, right.Shard) })
	result.Coverage.IsTruncated = result.Coverage.IsTruncated || isTruncated
	return result
}

// mergeActivities joins the two views of a call. Only the caller knows its procedure, and only the
// callee its state and its extended quiesce time.
func mergeActivities(activities []*adminv1.Activity) []*adminv1.Activity {
	byPath := map[string]*adminv1.Activity{}
	for _, next := range activities {
		if other := byPath[next.Path]; other != nil {
			if other.IsHosted {
				next, other = other, next
			}
			next.Procedure = cmp.Or(next.Procedure, other.Procedure)
		}
		byPath[next.Path] = next
	}
	return slices.Collect(maps.Values(byPath))
}

// GatherLocks sends request to the replicas of shards, and so needs to know no leader.
func GatherLocks(ctx context.Context, cluster Cluster, request *adminv1.GetLocksRequest, shards []ident.GroupID) *adminv1.GetLocksResponse {
	result, isTruncated, isAnswered := &adminv1.GetLocksResponse{}, false, map[string]bool{}
	result.Coverage = gatherBySite(ctx, cluster, listReplicas(cluster, shards...), func(ctx context.Context, client *Client, target *adminv1.Target) (*adminv1.GetLocksResponse, error) {
		targeted := proto.CloneOf(request)
		targeted.Target = target
		return client.GetLocks(ctx, targeted)
	}, func(response *adminv1.GetLocksResponse) {
		for _, shard := range response.Shards {
			isAnswered[shard] = true
		}
		result.Records = append(result.Records, response.Records...)
		result.CommittedValue = cmp.Or(result.CommittedValue, response.CommittedValue)
		isTruncated = truncateList(&result.Records, MaxRecords, func(left, right *adminv1.LockedRecord) int {
			return cmp.Compare(left.Key.GetName(), right.Key.GetName())
		}) || isTruncated
	})
	for _, shard := range shards {
		if name := cluster.GetTopology().GetGroup(shard).Name; isAnswered[name] {
			result.Shards = append(result.Shards, name)
		} else {
			result.LeaderlessShards = append(result.LeaderlessShards, name)
		}
	}
	result.Coverage.IsTruncated = result.Coverage.IsTruncated || isTruncated
	return result
}

// SendAbort asks the replicas of the coordinator of id to abort it. At most one hosts its root.
func SendAbort(ctx context.Context, cluster Cluster, id ident.TransactionID) *adminv1.AbortTransactionResponse {
	result := &adminv1.AbortTransactionResponse{Result: adminv1.AbortResult_ABORT_RESULT_NOT_OPEN}
	result.Coverage = gatherResponses(ctx, cluster, listReplicas(cluster, id.Coordinator), func(ctx context.Context, client *Client, target *adminv1.Target) (*adminv1.AbortTransactionResponse, error) {
		return client.AbortTransaction(ctx, &adminv1.AbortTransactionRequest{Target: target, Id: id.String()})
	}, func(response *adminv1.AbortTransactionResponse) {
		if response.Result != adminv1.AbortResult_ABORT_RESULT_NOT_OPEN {
			result.Result, result.Node = response.Result, response.Node
		}
	})
	return result
}
