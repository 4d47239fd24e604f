package dispatch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/txerror"
)

// These bound the connections that a client can open to a large cluster during an outage.
const (
	maxNodesPerSite = 4
	maxSiteCount    = 8
)

// minNodesPerSite is the count up to which nodes that lead no coordinator complete a site's endpoints.
const minNodesPerSite = 3

// clusterView is what a Pool derives from one description of the cluster. It is immutable.
type clusterView struct {
	// description and layout are nil before the first connection.
	description *rpc.DescribeClusterResponse
	layout      *topology.Topology
	// homeSite is Config.HomeSite, or else the site of the first node that answered.
	homeSite string
	// endpoints is in order of preference.
	endpoints []*endpoint
	// firstRemoteIndex, unless 0, is that of the first endpoint that is neither at the home site nor preferred by Config.URLs.
	firstRemoteIndex int
}

// GetTopology returns the sites and shards of the newest description. The placement of replicas is arbitrary.
func (p *Pool) GetTopology() *topology.Topology { return p.view.Load().layout }

// GetInstance returns the instance of every node that has received a request and reports one, or else nil.
func (p *Pool) GetInstance() *rpc.Instance { return p.instance.Load() }

// isJoining reports whether the node has no instance yet. It may still join any, so it must receive no request.
func isJoining(description *rpc.DescribeClusterResponse) bool {
	return description.Instance != nil && description.Instance.Nonce == 0
}

// updateView adopts description if it is newer. It refuses a node of another cluster or instance, which may have taken
// over a known address.
func (p *Pool) updateView(description *rpc.DescribeClusterResponse) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.view.Load()
	known := previous.description
	if known != nil && description.ClusterId != known.ClusterId {
		return fmt.Errorf("node belongs to cluster %q, expected %q", description.ClusterId, known.ClusterId)
	}
	if nonce := description.Instance.GetNonce(); nonce != 0 {
		p.instance.CompareAndSwap(nil, description.Instance)
		if nonce != p.GetInstance().Nonce {
			return protocol.NewClusterReplacedError(description.NodeName)
		}
	}
	// The description of a joining node serves only until one of a member arrives.
	if known != nil && (isJoining(description) || !isJoining(known) && description.Version <= known.Version) {
		return nil
	}
	layout, err := buildTopology(description)
	if err != nil {
		return txerror.New(txerror.Internal, "description of cluster %q is invalid: %v", description.ClusterId, err)
	}
	next := &clusterView{description: description, layout: layout, homeSite: previous.homeSite, endpoints: previous.endpoints}
	if !p.config.DisableDiscovery {
		err = p.discoverEndpoints(next)
	} else if urls := next.excludeRemovedNodes(p.config.URLs); len(urls) > 0 {
		// Without another URL, the client could not learn that a new member has taken the address.
		next.endpoints, err = p.newEndpoints(urls, next.endpoints)
	}
	if err != nil {
		return err
	}
	p.view.Store(next)
	return nil
}

// discoverEndpoints replaces view.endpoints. A node that stays in the list keeps its connection.
func (p *Pool) discoverEndpoints(view *clusterView) (err error) {
	cluster := view.description
	homeIndex := slices.IndexFunc(cluster.Sites, func(site *rpc.Site) bool {
		if view.homeSite != "" {
			return site.Name == view.homeSite
		}
		return slices.ContainsFunc(site.Nodes, func(node *rpc.Node) bool { return node.Name == cluster.NodeName })
	})
	if homeIndex < 0 && view.homeSite != "" {
		return txerror.New(txerror.InvalidArgument, "HomeSite %q is unknown", view.homeSite)
	}
	// A removed node is in no site.
	homeIndex = max(homeIndex, 0)
	view.homeSite = cluster.Sites[homeIndex].Name
	// With a HomeSite, one of Config.URLs comes last unless it is near that site.
	configuredURLs := view.excludeRemovedNodes(p.config.URLs)
	urls := slices.Concat(listNearestURLs(cluster, homeIndex), configuredURLs)
	preferredCount := len(selectSiteURLs(cluster.Sites[homeIndex]))
	if p.config.HomeSite == "" {
		urls = slices.Concat(configuredURLs, urls)
		preferredCount += len(configuredURLs)
	}
	view.endpoints, err = p.newEndpoints(urls, view.endpoints)
	if err != nil {
		return err
	}
	preferred, err := p.newEndpoints(urls[:preferredCount], view.endpoints)
	view.firstRemoteIndex = len(preferred)
	return err
}

// excludeRemovedNodes returns urls without those of former members. Their certificates stay valid, so a connection would
// send them the token.
func (v *clusterView) excludeRemovedNodes(urls []string) []string {
	return slices.DeleteFunc(slices.Clone(urls), func(url string) bool {
		return slices.ContainsFunc(v.description.RemovedUrls, func(removed string) bool { return strings.EqualFold(strings.TrimRight(url, "/"), removed) })
	})
}

// newEndpoints returns an endpoint for each distinct URL, taken from existing if it is there.
func (p *Pool) newEndpoints(urls []string, existing []*endpoint) (endpoints []*endpoint, err error) {
	for _, text := range urls {
		parsed, err := parseURL(text)
		if err != nil {
			return nil, err
		}
		hasURL := func(e *endpoint) bool { return e.url.String() == parsed.String() }
		switch index := slices.IndexFunc(existing, hasURL); {
		case slices.ContainsFunc(endpoints, hasURL):
		case index >= 0:
			endpoints = append(endpoints, existing[index])
		default:
			endpoints = append(endpoints, &endpoint{pool: p, url: parsed})
		}
	}
	return endpoints, nil
}

// refreshView starts to fetch the description if s has announced a newer one. One stream has one fetch at a time.
func (s *stream) refreshView(version uint32) {
	if s.announcedVersion.Swap(version) < version && s.isViewStale() {
		s.endpoint.pool.startGoroutine(s.fetchDescription)
	}
}

func (s *stream) isViewStale() bool {
	return s.endpoint.pool.view.Load().description.Version < s.announcedVersion.Load()
}

// fetchDescription opens a second stream for its first frame, and repeats that for as long as s lasts.
func (s *stream) fetchDescription() {
	s.fetchMutex.Lock()
	defer s.fetchMutex.Unlock()
	for s.isViewStale() {
		second, err := openStream(s.ctx, s.endpoint)
		if err == nil {
			second.cancel(nil)
			if s.endpoint.pool.updateView(second.cluster) == nil && !s.isViewStale() {
				return
			}
		}
		select {
		case <-s.ctx.Done():
			return
		case <-time.After(reconnectInterval):
		}
	}
}

// buildTopology returns a topology with the nodes' shard IDs and key placement.
func buildTopology(cluster *rpc.DescribeClusterResponse) (*topology.Topology, error) {
	var specs []topology.SiteSpec
	for _, site := range cluster.Sites {
		if !site.IsAdded {
			specs = append(specs, topology.SiteSpec{Name: site.Name, Nodes: []string{site.Name},
				ShardCount: int(site.ShardCount), CoordinatorCount: int(site.CoordinatorCount)})
		}
	}
	changes, err := topologyrecord.DecodeChanges(cluster.ShardMapChanges)
	if err != nil {
		return nil, err
	}
	initial, err := topology.Build(specs, func(int, int) time.Duration { return 0 })
	if err != nil {
		return nil, err
	}
	return initial.ApplyChanges(changes...)
}

// listNearestURLs returns nodes of the home site, then of the sites with its replicas, then of those with theirs, and so on.
func listNearestURLs(cluster *rpc.DescribeClusterResponse, homeIndex int) []string {
	sites := slices.Concat(cluster.Sites[homeIndex:], cluster.Sites[:homeIndex])
	replicaSites := []string{sites[0].Name}
	for index := 0; index < len(replicaSites) && len(replicaSites) < maxSiteCount; index++ {
		for _, site := range sites {
			for _, name := range site.ReplicaSites {
				if site.Name == replicaSites[index] && !slices.Contains(replicaSites, name) {
					replicaSites = append(replicaSites, name)
				}
			}
		}
	}
	getRank := func(site *rpc.Site) int {
		if rank := slices.Index(replicaSites, site.Name); rank >= 0 {
			return rank
		}
		return len(replicaSites)
	}
	slices.SortStableFunc(sites, func(left, right *rpc.Site) int { return getRank(left) - getRank(right) })
	var urls []string
	for _, site := range sites[:min(len(sites), maxSiteCount)] {
		urls = append(urls, selectSiteURLs(site)...)
	}
	return urls
}

// selectSiteURLs returns the leaders of coordinators first, because another node forwards each transaction and opens
// its own links for snapshots. The order is otherwise random, which spreads clients over the nodes.
func selectSiteURLs(site *rpc.Site) []string {
	var leaderURLs, otherURLs []string
	for _, index := range rand.Perm(len(site.Nodes)) {
		if node := site.Nodes[index]; node.LeadsCoordinator {
			leaderURLs = append(leaderURLs, node.Url)
		} else {
			otherURLs = append(otherURLs, node.Url)
		}
	}
	count := min(max(len(leaderURLs), minNodesPerSite), maxNodesPerSite, len(site.Nodes))
	return slices.Concat(leaderURLs, otherURLs)[:count]
}
