package devcluster

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/durablefile"
	"github.com/galloway-freight/fencetx/internal/security/certs"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	clusterFileName  = "cluster.toml"
	manifestFileName = "cluster.json"
)

// Layout is the directory and the ports of a cluster, without its processes.
type Layout struct {
	// Directory is absolute.
	Directory string
	Config    *config.Cluster
	// Nodes is indexed by node ID minus 1. The PIDs are 0.
	Nodes []Node

	// resources are the directory lock and the port reservations.
	resources []io.Closer
}

// NewLayout locks options.DataDirectory and writes the configuration files and certificates of every
// node. The caller must call Close.
func NewLayout(options Options) (*Layout, error) {
	directory, err := filepath.Abs(options.DataDirectory)
	if err != nil {
		return nil, err
	}
	layout := &Layout{Directory: directory}
	for _, step := range []func(Options) error{layout.lockDirectory, layout.loadConfig, layout.assignAddresses, layout.writeFiles} {
		if err := step(options); err != nil {
			return nil, errors.Join(err, layout.Close())
		}
	}
	return layout, nil
}

// Close releases the directory and the ports.
func (l *Layout) Close() error {
	var err error
	for _, resource := range l.resources {
		err = errors.Join(err, resource.Close())
	}
	l.resources = nil
	return err
}

func (l *Layout) lockDirectory(Options) error {
	if err := durablefile.CreateDirectory(l.Directory, 0o755); err != nil {
		return err
	}
	directory, err := os.Open(l.Directory)
	if err != nil {
		return err
	}
	l.resources = append(l.resources, directory)
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("directory %s is in use by another cluster: lock: %w", l.Directory, err)
	}
	return l.removeManifest()
}

func (l *Layout) removeManifest() error {
	return os.RemoveAll(filepath.Join(l.Directory, manifestFileName))
}

func (l *Layout) loadConfig(options Options) (err error) {
	l.Config, err = config.LoadCluster(filepath.Join(l.Directory, clusterFileName))
	if errors.Is(err, fs.ErrNotExist) {
		l.Config, err = newConfig(options)
		return err
	}
	if err != nil {
		return err
	}
	site := l.Config.GetTopology().Sites[0]
	return cmp.Or(
		checkStoredValue(l.Directory, "site count", len(l.Config.Sites), options.SiteCount),
		checkStoredValue(l.Directory, "nodes per site", len(site.Nodes), options.NodesPerSite),
		checkStoredValue(l.Directory, "shards per site", len(site.Shards), options.ShardsPerSite),
		checkStoredValue(l.Directory, "coordinators per site", len(site.Coordinators), options.CoordinatorsPerSite),
		checkStoredValue(l.Directory, "orphan elimination", l.Config.Elimination, options.Elimination),
	)
}

func checkStoredValue[Value comparable](directory, name string, stored, requested Value) error {
	if cmp.Or(requested, stored) == stored {
		return nil
	}
	return txerror.New(txerror.InvalidArgument, "%s holds a cluster with %s %v, which cannot change to %v; omit that option, or use a new data directory",
		directory, name, stored, requested)
}

func newConfig(options Options) (*config.Cluster, error) {
	siteCount, nodesPerSite := cmp.Or(options.SiteCount, DefaultSiteCount), cmp.Or(options.NodesPerSite, 1)
	if siteCount < topology.ReplicaCount || nodesPerSite < 1 || nodesPerSite > MaxNodeCount/siteCount {
		return nil, txerror.New(txerror.InvalidArgument,
			"site count is %d and nodes per site is %d; a cluster has at least %d sites, at least 1 node per site and at most %d nodes",
			siteCount, nodesPerSite, topology.ReplicaCount, MaxNodeCount)
	}
	cluster := &config.Cluster{ID: "dev-" + strings.ToLower(rand.Text()[:12]), Elimination: options.Elimination}
	for siteIndex := range siteCount {
		site := config.Site{Name: fmt.Sprintf("site-%02d", siteIndex+1), ShardCount: options.ShardsPerSite, CoordinatorCount: options.CoordinatorsPerSite}
		for nodeIndex := range nodesPerSite {
			site.Nodes = append(site.Nodes, config.Member{Name: fmt.Sprintf("%s-node-%d", site.Name, nodeIndex+1)})
		}
		cluster.Sites = append(cluster.Sites, site)
	}
	return cluster, nil
}

func (l *Layout) assignAddresses(options Options) (err error) {
	var members []*config.Member
	for _, site := range l.Config.Sites {
		for index := range site.Nodes {
			members = append(members, &site.Nodes[index])
		}
	}
	var addresses []string
	if options.BasePort == 0 {
		var reservations []io.Closer
		addresses, reservations, err = reservePorts(2 * len(members))
		l.resources = append(l.resources, reservations...)
	} else {
		addresses, err = checkPorts(options.BasePort, 2*len(members))
	}
	if err != nil {
		return err
	}
	for index, member := range members {
		member.ClientAddress, member.PeerAddress = addresses[index], addresses[len(members)+index]
		if options.HasSeparateMachines {
			member.PeerAddress = strings.Replace(member.PeerAddress, loopbackHost, fmt.Sprintf("127.1.%d.%d", index/250, index%250+1), 1)
		}
	}
	return nil
}

// writeFiles issues new certificates at every start, so they never expire and the CA's key is never stored.
func (l *Layout) writeFiles(options Options) error {
	l.Config.RoundTrips, l.Config.EmulateRoundTrips = options.RoundTrips, options.RoundTrips.Farthest > 0
	l.Config.Deadline = cmp.Or(options.Deadline, l.Config.Deadline)
	if err := l.Config.Validate(); err != nil {
		return txerror.New(txerror.InvalidArgument, "%v", err)
	}
	if err := config.WriteFile(filepath.Join(l.Directory, clusterFileName), l.Config); err != nil {
		return err
	}
	authority, err := certs.NewAuthority(l.Config.ID)
	if err != nil {
		return err
	}
	for _, node := range l.Config.GetTopology().Nodes {
		if err := l.writeNodeFiles(node, authority, options); err != nil {
			return err
		}
	}
	return nil
}

func (l *Layout) writeNodeFiles(node topology.Node, authority *certs.Authority, options Options) error {
	directory := filepath.Join(l.Directory, node.Name)
	grpcPort, reservation, err := reserveEphemeralPort()
	if err != nil {
		return fmt.Errorf("reserve the gRPC port of node %s: %w", node.Name, err)
	}
	l.resources = append(l.resources, reservation)
	file := config.Node{
		Name: node.Name, ClusterPath: filepath.Join("..", clusterFileName), DataDirectory: "data",
		CAPath: "ca.pem", CertificatePath: "certificate.pem", KeyPath: "key.pem", GRPCListenAddress: formatAddress(grpcPort),
		LogLevel: options.LogLevel, EnableFaults: options.EnableFaults, EnableDashboardControls: true, Tracing: options.Tracing, Tuning: options.Tuning,
	}
	credentials, err := authority.IssueNode(node.ID)
	if err != nil {
		return err
	}
	err = credentials.WriteFiles(certs.Files{
		CAFile:          filepath.Join(directory, file.CAPath),
		CertificateFile: filepath.Join(directory, file.CertificatePath),
		KeyFile:         filepath.Join(directory, file.KeyPath),
	})
	if err != nil {
		return err
	}
	configPath := filepath.Join(directory, "node.toml")
	l.Nodes = append(l.Nodes, Node{
		Name: node.Name, Site: l.Config.Sites[node.Site].Name, URL: l.Config.GetMember(node.ID).GetClientURL(),
		GRPCURL:       l.Config.GetMember(node.ID).GetURLWithPort(grpcPort),
		DataDirectory: filepath.Join(directory, file.DataDirectory), ConfigPath: configPath, LogPath: filepath.Join(directory, "node.log"),
	})
	return config.WriteFile(configPath, &file)
}

// GetURLs returns the client URL of each node.
func (l *Layout) GetURLs() []string {
	urls := make([]string, len(l.Nodes))
	for index, node := range l.Nodes {
		urls[index] = node.URL
	}
	return urls
}

// GetSites returns the site names.
func (l *Layout) GetSites() []string {
	names := make([]string, len(l.Config.Sites))
	for index, site := range l.Config.Sites {
		names[index] = site.Name
	}
	return names
}
