// Package testbed is the cluster under a benchmark: a local one that it owns, or a running one. It
// injects faults and observes the nodes through their operator service.
//
// Invariant: every time that it reports is read from the harness's clock, never from a node's. The
// caller must call Close.
package testbed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/security/auth"
)

// Node is one node of a Testbed.
type Node struct {
	Name, URL string
	// GRPCURL is empty unless another port than that of URL serves gRPC.
	GRPCURL string
	// Site is an index into Testbed.Sites.
	Site  int
	admin *admin.Client
}

// Description is what a Testbed has discovered about its cluster.
type Description struct {
	Sites       []string
	Nodes       []Node
	Elimination string
	// Deadline and SkewBound add up to the cleanup bound.
	Deadline, SkewBound time.Duration
	// Replicas has the nodes of each group, by the group's name.
	Replicas         map[string][]int
	UnreachableNodes []int
}

// Testbed is a cluster. Its methods are safe for concurrent use; they name nodes by index into Nodes.
type Testbed struct {
	Description

	// keyLayout has the cluster's shards but not their replicas, so it serves only to locate keys.
	keyLayout   *topology.Topology
	credentials auth.Credentials
	httpClient  *http.Client
	local       *devcluster.Cluster
	directory   string

	mutex         sync.Mutex
	isKilled      map[int]bool
	restartCounts map[int]int
	exitError     error
	meter         meter
	pauses        pauses
	// damagedNode and damagedPIDs may end by themselves. See RunDamagedNode.
	damagedNode string
	damagedPIDs []int
}

// Start starts a cluster in a new subdirectory of options.DataDirectory, or of the temporary directory.
func Start(ctx context.Context, options devcluster.Options) (*Testbed, error) {
	if options.DataDirectory != "" {
		if err := os.MkdirAll(options.DataDirectory, 0o755); err != nil {
			return nil, err
		}
	}
	directory, err := os.MkdirTemp(options.DataDirectory, "fencetx-bench-")
	if err != nil {
		return nil, err
	}
	t := &Testbed{directory: directory, httpClient: auth.Credentials{}.NewHTTPClient()}
	options.DataDirectory = directory
	options.OnExit = func(node devcluster.Node, err error) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if node.Name != t.damagedNode && !slices.Contains(t.damagedPIDs, node.PID) {
			t.exitError = errors.Join(t.exitError, err)
		}
	}
	if t.local, err = devcluster.Start(ctx, options); err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	if err := t.discoverNodes(ctx, t.local.GetURLs()[0]); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

// Attach returns the running cluster that has a node at url. credentials need both rights.
func Attach(ctx context.Context, url string, credentials auth.Credentials) (*Testbed, error) {
	t := &Testbed{credentials: credentials, httpClient: credentials.NewHTTPClient()}
	if err := t.discoverNodes(ctx, url); err != nil {
		return nil, err
	}
	return t, nil
}

// AttachDescribed is Attach for a cluster that another Testbed has discovered. It contacts no node.
func AttachDescribed(description Description, credentials auth.Credentials) (*Testbed, error) {
	t := &Testbed{credentials: credentials, httpClient: credentials.NewHTTPClient()}
	return t, t.setDescription(description)
}

func (t *Testbed) discoverNodes(ctx context.Context, url string) error {
	status, err := admin.NewClientWith(t.httpClient, url).GetClusterStatus(ctx)
	if err != nil {
		return err
	}
	d := Description{Sites: status.Sites, Elimination: status.OrphanElimination,
		Deadline: status.Deadline.AsDuration(), SkewBound: status.SkewBound.AsDuration(), Replicas: map[string][]int{}}
	for _, node := range status.Nodes {
		for _, replica := range node.Replicas {
			d.Replicas[replica.Group] = append(d.Replicas[replica.Group], len(d.Nodes))
		}
		d.Nodes = append(d.Nodes, Node{Name: node.Name, URL: node.Url, GRPCURL: node.GrpcUrl, Site: slices.Index(d.Sites, node.Site)})
	}
	for _, node := range status.UnreachableNodes {
		d.UnreachableNodes = append(d.UnreachableNodes, len(d.Nodes))
		d.Nodes = append(d.Nodes, Node{Name: node.Name, URL: node.Url, Site: slices.Index(d.Sites, node.Site)})
	}
	return t.setDescription(d)
}

func (t *Testbed) setDescription(description Description) (err error) {
	t.Description, t.isKilled, t.restartCounts = description, map[int]bool{}, map[int]int{}
	for index, node := range t.Nodes {
		t.Nodes[index].admin = admin.NewClientWith(t.httpClient, node.URL)
	}
	for _, index := range t.UnreachableNodes {
		t.isKilled[index] = true
	}
	sites := make([]topology.SiteSpec, len(t.Sites))
	for index, site := range t.Sites {
		sites[index] = topology.SiteSpec{Name: site, Nodes: []string{site}, ShardCount: len(t.findGroups(site, shardRole))}
	}
	t.keyLayout, err = topology.Build(sites, func(int, int) time.Duration { return 0 })
	return err
}

// The parts of a group's name that give its role.
const (
	shardRole       = "/shard-"
	coordinatorRole = "/coordinator-"
)

func (t *Testbed) findGroups(site, role string) []string {
	var groups []string
	for group := range t.Replicas {
		if strings.HasPrefix(group, site+role) {
			groups = append(groups, group)
		}
	}
	return groups
}

// IsLocal reports whether the Testbed owns the nodes' processes.
func (t *Testbed) IsLocal() bool { return t.local != nil }

// GetSiteNodes returns the nodes of a site.
func (t *Testbed) GetSiteNodes(site int) []int {
	var indexes []int
	for index, node := range t.Nodes {
		if node.Site == site {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// GetCoordinatorReplicas returns the nodes that host a replica of a coordinator of the site.
func (t *Testbed) GetCoordinatorReplicas(site int) []int {
	var indexes []int
	for _, group := range t.findGroups(t.Sites[site], coordinatorRole) {
		indexes = append(indexes, t.Replicas[group]...)
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// GetEntryNodes returns the nodes of a site that host one of its coordinators, because any other node
// would forward each transaction. If none was reachable, it returns all nodes of the site.
func (t *Testbed) GetEntryNodes(site int) []int {
	if len(t.GetSiteNodes(site)) == 0 {
		// The site is removed.
		return t.GetCoordinatorReplicas(site)
	}
	indexes := slices.DeleteFunc(t.GetCoordinatorReplicas(site), func(index int) bool { return t.Nodes[index].Site != site })
	if len(indexes) == 0 {
		return t.GetSiteNodes(site)
	}
	return indexes
}

// DialNode returns a client that prefers the node, or its site if the node was unreachable at Attach.
// The caller closes it.
func (t *Testbed) DialNode(ctx context.Context, index int) (*fencetx.Client, error) {
	node := t.Nodes[index]
	if t.isNodeKilled(index) {
		return t.Dial(ctx, fencetx.ClientConfig{URLs: []string{t.Nodes[0].URL}, HomeSite: t.Sites[node.Site]})
	}
	return t.Dial(ctx, fencetx.ClientConfig{URLs: []string{node.URL}})
}

// Dial is fencetx.Dial with the Testbed's credentials.
func (t *Testbed) Dial(ctx context.Context, config fencetx.ClientConfig) (*fencetx.Client, error) {
	config.TokenFile, config.CAFile = t.credentials.TokenFile, t.credentials.CAFile
	return fencetx.Dial(ctx, config)
}

func (t *Testbed) isNodeKilled(index int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isKilled[index]
}

// LocateGlobalRecord returns the site whose shard stores the global record name.
func (t *Testbed) LocateGlobalRecord(name string) int {
	return t.keyLayout.GetGroup(t.keyLayout.LocateKey("", name)).Site
}

const (
	// statusTimeout bounds one status request. A node that exceeds it counts as not having answered.
	statusTimeout = 2 * time.Second
	// queryInterval separates the requests of one query of all nodes, so that a query of thousands does not delay the generator.
	queryInterval = 200 * time.Microsecond
	// queryBatchSize is the number of those requests that start together.
	queryBatchSize = 200
)

// getStatuses returns each node's status, or nil, and whether every node that was not killed answered.
func (t *Testbed) getStatuses(ctx context.Context) (statuses []*adminv1.NodeStatus, isComplete bool) {
	return queryNodes(ctx, t, (*admin.Client).GetNodeStatus)
}

func queryNodes[Response any](ctx context.Context, t *Testbed,
	query func(*admin.Client, context.Context) (*Response, error)) (responses []*Response, isComplete bool) {
	responses, failures := make([]*Response, len(t.Nodes)), make([]error, len(t.Nodes))
	var requests sync.WaitGroup
	for index, node := range t.Nodes {
		if index > 0 && index%queryBatchSize == 0 {
			time.Sleep(queryBatchSize * queryInterval)
		}
		if !t.isNodeKilled(index) && !t.pauses.isNodeSilent(index) {
			requests.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, statusTimeout)
				defer cancel()
				responses[index], failures[index] = query(node.admin, ctx)
			})
		}
	}
	requests.Wait()
	return responses, errors.Join(failures...) == nil
}

// SaveProfile records a CPU profile of a node for duration, and writes it to directory.
func (t *Testbed) SaveProfile(ctx context.Context, index int, duration time.Duration, directory string) error {
	node := t.Nodes[index]
	url := fmt.Sprintf("%s/debug/pprof/profile?seconds=%d", node.URL, max(duration/time.Second, 1))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := t.httpClient.Do(request)
	if err != nil {
		return err
	}
	profile, err := io.ReadAll(response.Body)
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s: %.200s", url, response.Status, profile)
	}
	return os.WriteFile(filepath.Join(directory, filepath.Base(node.Name)+".pprof"), profile, 0o644)
}

// GetExitError describes the local nodes that ended without being killed. It is nil if there is none.
func (t *Testbed) GetExitError() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.exitError
}

// KeepData makes Close leave a local cluster's data and logs in place, and returns their directory.
func (t *Testbed) KeepData() string {
	directory := t.directory
	t.directory = ""
	return directory
}

// Close stops and removes a local cluster.
func (t *Testbed) Close() error {
	t.httpClient.CloseIdleConnections()
	if t.local == nil {
		return nil
	}
	return errors.Join(t.local.Stop(), os.RemoveAll(t.directory))
}
