package config

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// DefaultElimination is the orphan elimination variant of a cluster file that names none.
const DefaultElimination = "hybrid"

var eliminations = map[string]protocol.Elimination{
	DefaultElimination: protocol.EliminationHybrid,
	"eager":            protocol.EliminationEager,
	"lazy":             protocol.EliminationLazy,
}

// Cluster is the file that all nodes of a cluster share.
type Cluster struct {
	ID          string   `toml:"cluster-id"`
	Elimination string   `toml:"orphan-elimination,omitempty"`
	Deadline    Duration `toml:"deadline,omitzero"`
	SkewBound   Duration `toml:"skew-bound,omitzero"`
	// RoundTrips applies to each pair of sites that no Site.RoundTrips lists.
	RoundTrips RoundTripRange `toml:"round-trips,omitzero"`
	// EmulateRoundTrips makes each node delay its frames by half the round trip.
	EmulateRoundTrips bool `toml:"emulate-round-trips,omitempty"`
	// AuthenticateClients makes every client port require TLS and a token.
	AuthenticateClients bool   `toml:"authenticate-clients,omitempty"`
	Sites               []Site `toml:"sites"`
	// Changes are committed changes of the topology that Sites describes. They need not be all.
	Changes []topology.Change `toml:"changes,omitempty"`

	topology *topology.Topology
	members  []Member
}

// Site is one region of a Cluster.
type Site struct {
	Name string `toml:"name"`
	// ShardCount and CoordinatorCount default to one for each node, which stored data depends on. LoadTopology sets
	// CoordinatorCount for a new cluster.
	ShardCount       int `toml:"shards,omitempty"`
	CoordinatorCount int `toml:"coordinators,omitempty"`
	// RemovedRelays is read only to refuse it with the upgrade step.
	RemovedRelays []string `toml:"relays,omitempty"`
	// RoundTrips maps the names of other sites to their round trips. Either site of a pair may list it.
	RoundTrips map[string]Duration `toml:"round-trips,omitempty"`
	Nodes      []Member            `toml:"nodes"`
	// Hosts is a short form of Nodes that only a Topology may use.
	Hosts []string `toml:"hosts,omitempty"`
}

// Member is a node's name and the addresses, as host:port, at which others reach it.
type Member struct {
	Name          string `toml:"name"`
	PeerAddress   string `toml:"peer-address"`
	ClientAddress string `toml:"client-address"`
	// PreviousPeerAddresses are those at which the node may listen until its restart.
	PreviousPeerAddresses []string `toml:"previous-peer-addresses,omitempty"`

	hasTLS bool
}

// GetClientURL returns the base URL of the node's client port.
func (m Member) GetClientURL() string {
	if m.hasTLS {
		return "https://" + m.ClientAddress
	}
	return "http://" + m.ClientAddress
}

// GetURLWithPort returns the base URL of another port at the host of the node's client address.
func (m Member) GetURLWithPort(port int) string {
	m.ClientAddress = replacePort(m.ClientAddress, port)
	return m.GetClientURL()
}

// LoadCluster reads and validates the cluster file at path.
func LoadCluster(path string) (*Cluster, error) {
	cluster := &Cluster{}
	if err := DecodeFile(path, cluster); err != nil {
		return nil, err
	}
	if err := cluster.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return cluster, nil
}

// Validate checks the exported fields, fills in their defaults and derives the topology. It precedes
// every other method.
func (c *Cluster) Validate() error {
	if c.ID == "" {
		return errors.New("cluster-id is missing")
	}
	defaults := protocol.NewSettings()
	c.Elimination = cmp.Or(c.Elimination, DefaultElimination)
	c.Deadline = cmp.Or(c.Deadline, Duration{defaults.Deadline})
	c.SkewBound = cmp.Or(c.SkewBound, Duration{defaults.SkewBound})
	if _, exists := eliminations[c.Elimination]; !exists {
		return fmt.Errorf("orphan-elimination %q is not one of %q", c.Elimination, slices.Sorted(maps.Keys(eliminations)))
	}
	specs := make([]topology.SiteSpec, len(c.Sites))
	c.members = nil
	for index, site := range c.Sites {
		if max(site.ShardCount, site.CoordinatorCount) > topology.MaxGroupsPerSite {
			return fmt.Errorf("site %q has %d shards and %d coordinators; the maximum of each is %d",
				site.Name, site.ShardCount, site.CoordinatorCount, topology.MaxGroupsPerSite)
		}
		if len(site.Hosts) > 0 {
			return fmt.Errorf("site %q lists hosts, which only the topology file of the init command may do", site.Name)
		}
		if site.RemovedRelays != nil {
			return fmt.Errorf("site %q has the key relays, but the cluster now selects its relays; "+
				"delete that line from each site, which changes no stored data", site.Name)
		}
		specs[index] = topology.SiteSpec{Name: site.Name, ShardCount: site.ShardCount, CoordinatorCount: site.CoordinatorCount}
		for _, member := range site.Nodes {
			specs[index].Nodes = append(specs[index].Nodes, member.Name)
			specs[index].Machines = append(specs[index].Machines, topology.GetMachine(member.PeerAddress))
			member.hasTLS = c.AuthenticateClients
			c.members = append(c.members, member)
		}
	}
	initial, err := topology.Build(specs, c.getRoundTrip)
	if err != nil {
		return err
	}
	latest, err := initial.ApplyChanges(c.Changes...)
	if err != nil {
		return fmt.Errorf("changes: %w", err)
	}
	c.setTopology(latest)
	return cmp.Or(c.validateRoundTrips(), c.validateAddresses())
}

// setTopology does not modify what c shares with its copies.
func (c *Cluster) setTopology(next *topology.Topology) {
	c.topology, c.Changes, c.members = next, next.Changes, slices.Clip(c.members[:len(next.GetInitial().Nodes)])
	for _, change := range next.Changes {
		if change.AddsNode() {
			c.members = append(c.members, Member{Name: change.Node, PeerAddress: change.PeerAddress, ClientAddress: change.ClientAddress, hasTLS: c.AuthenticateClients})
		}
	}
}

// CheckTopology returns an error unless the nodes that a later version adds have valid names and valid, unused addresses.
func (c *Cluster) CheckTopology(next *topology.Topology) error {
	for _, node := range next.Nodes[len(c.members):] {
		if err := CheckNodeName(node.Name); err != nil {
			return err
		}
	}
	changed := *c
	changed.setTopology(next)
	return cmp.Or(changed.validateAddresses(), checkHosts(changed.members[len(c.members):]))
}

func (c *Cluster) validateRoundTrips() error {
	sites := make(map[string]Site, len(c.Sites))
	for _, site := range c.Sites {
		sites[site.Name] = site
	}
	for _, site := range c.Sites {
		for name, roundTrip := range site.RoundTrips {
			other, exists := sites[name]
			if !exists || name == site.Name {
				return fmt.Errorf("round-trips of site %q lists %q, which is not another site", site.Name, name)
			}
			if reverse, isListed := other.RoundTrips[site.Name]; isListed && reverse != roundTrip {
				return fmt.Errorf("sites %q and %q list different round trips to each other: %s and %s", site.Name, name, roundTrip, reverse)
			}
		}
	}
	return nil
}

func (c *Cluster) validateAddresses() error {
	owners := make(map[string]string, 2*len(c.members))
	for _, node := range c.topology.ListMembers() {
		member := c.GetMember(node.ID)
		for _, address := range member.PreviousPeerAddresses {
			if _, isValid := parseHost(address); !isValid {
				return fmt.Errorf("previous-peer-addresses of node %s has %.64q, expected host:port", member.Name, address)
			}
		}
		for _, field := range [][2]string{{"peer-address", member.PeerAddress}, {"client-address", member.ClientAddress}} {
			owner, address := fmt.Sprintf("%s of node %q", field[0], member.Name), field[1]
			if host, ok := parseHost(address); !ok || host == "" {
				return fmt.Errorf("%s is %q; expected host:port", owner, address)
			}
			if previous, exists := owners[address]; exists {
				return fmt.Errorf("%s and %s are both %q", previous, owner, address)
			}
			owners[address] = owner
		}
	}
	return nil
}

// parseHost returns the host of address, and whether address has a port from 1 to 65535.
func parseHost(address string) (host string, ok bool) {
	host, portText, splitErr := net.SplitHostPort(address)
	port, parseErr := strconv.ParseUint(portText, 10, 16)
	return host, splitErr == nil && parseErr == nil && port != 0
}

func (c *Cluster) getRoundTrip(from, to int) time.Duration {
	if roundTrip, isListed := c.Sites[from].RoundTrips[c.Sites[to].Name]; isListed {
		return roundTrip.Duration
	}
	if roundTrip, isListed := c.Sites[to].RoundTrips[c.Sites[from].Name]; isListed {
		return roundTrip.Duration
	}
	return topology.GetRingRoundTrip(from, to, len(c.Sites), c.RoundTrips.Nearest, c.RoundTrips.Farthest)
}

// GetTopology returns the sites, nodes and groups that the file implies.
func (c *Cluster) GetTopology() *topology.Topology { return c.topology }

// GetMember returns the addresses of a node of the topology.
func (c *Cluster) GetMember(id ident.NodeID) Member { return c.members[id-1] }

// countColocatedNodes returns the number of nodes of the named node's site on its machine, or 0 for an unknown name.
func (c *Cluster) countColocatedNodes(name string) (count int) {
	node := c.topology.FindNode(name)
	if node == nil {
		return 0
	}
	for _, id := range c.topology.Sites[node.Site].Nodes {
		if c.topology.GetNode(id).Machine == node.Machine {
			count++
		}
	}
	return count
}

// GetEmulatedDelay returns the one-way delay that a node adds to its frames to another.
func (c *Cluster) GetEmulatedDelay(from, to ident.NodeID) time.Duration {
	if !c.EmulateRoundTrips {
		return 0
	}
	return c.topology.GetRoundTrip(c.topology.GetNode(from).Site, c.topology.GetNode(to).Site) / 2
}

// GetStorageIdentity returns the cluster ID with everything that stored data depends on: the names,
// order and placement of sites, nodes and groups in version 0, and the variant. Addresses may change. The text is
// part of the disk format, and is readable because a refusal prints both sides.
func (c *Cluster) GetStorageIdentity() string {
	var description []byte
	for _, node := range c.topology.GetInitial().Nodes {
		description = fmt.Appendf(description, "%q %q\n", node.Name, c.Sites[node.Site].Name)
	}
	for _, group := range c.topology.GetInitial().Groups {
		description = fmt.Appendf(description, "%d %d %d\n", group.Role, group.Site, group.Replicas)
	}
	fingerprint := sha256.Sum256(description)
	return fmt.Sprintf("%s topology=%x orphan-elimination=%s", c.ID, fingerprint[:6], c.Elimination)
}

// GetPeerIdentity returns GetStorageIdentity with the settings that all running nodes must share.
func (c *Cluster) GetPeerIdentity() string {
	return fmt.Sprintf("%s deadline=%s skew-bound=%s", c.GetStorageIdentity(), c.Deadline, c.SkewBound)
}
