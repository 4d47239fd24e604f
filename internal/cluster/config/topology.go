package config

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/durablefile"
	"github.com/galloway-freight/fencetx/internal/security/certs"
)

const (
	defaultClientPort = 7400
	defaultPeerPort   = 7500
	defaultGRPCPort   = 7600
)

// plainNamePattern matches a node name that is safe as the name of a directory.
var plainNamePattern = regexp.MustCompile(`^[\pL\pN][\pL\pN._-]*$`)

// Topology is the input of `init`: a cluster file with the settings that all node files share.
type Topology struct {
	Cluster
	// NodesPerHost is the number of nodes of each element of Site.Hosts. 0 stands for 1.
	NodesPerHost uint8 `toml:"nodes-per-host"`
	// ClientPort and PeerPort apply to Site.Hosts. Each repeat of a host takes the next two ports.
	ClientPort uint16 `toml:"client-port"`
	PeerPort   uint16 `toml:"peer-port"`
	// GRPCPort is the gRPC port of a node whose client port is ClientPort. Other nodes keep the same difference.
	GRPCPort uint16 `toml:"grpc-port"`
	// ListenHost replaces the host of the addresses that each node binds.
	ListenHost string `toml:"listen-host"`
	// ServerNames are further hosts, such as a load balancer's, in the certificate of every client port.
	ServerNames []string `toml:"server-names"`
	// ServerCertificateValidity, unless 0, is the lifetime of those certificates, which each init then issues anew.
	ServerCertificateValidity Duration `toml:"server-certificate-validity"`
	// DataDirectory has one subdirectory for each node.
	DataDirectory               string     `toml:"data-dir"`
	AllowUnauthenticatedClients bool       `toml:"allow-unauthenticated-clients"`
	EnableFaults                bool       `toml:"enable-fault-injection"`
	LogLevel                    slog.Level `toml:"log-level"`
	LogFormat                   string     `toml:"log-format"`
	Tracing                     Tracing    `toml:"tracing"`
	Tuning                      Tuning     `toml:"tuning"`

	Retention map[string]Duration `toml:"retention,omitempty"`
}

// LoadTopology reads and validates the topology file at path. stored, unless nil, is the cluster file that an earlier
// init wrote.
func LoadTopology(path string, stored *Cluster) (*Topology, error) {
	t := &Topology{}
	if err := DecodeFile(path, t); err != nil {
		return nil, err
	}
	if len(t.Changes) > 0 {
		return nil, fmt.Errorf("%s lists changes, which only the topology command may make", path)
	}
	setCounts := func() error {
		t.setCoordinatorCounts(stored)
		return nil
	}
	for _, step := range []func() error{t.resolveAuthentication, t.expandHosts, setCounts, t.Validate, t.validateNodes} {
		if err := step(); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return t, nil
}

func (t *Topology) resolveAuthentication() error {
	if t.AuthenticateClients && t.AllowUnauthenticatedClients {
		return errors.New("authenticate-clients and allow-unauthenticated-clients are both true")
	}
	t.AuthenticateClients = !t.AllowUnauthenticatedClients
	return nil
}

// expandHosts replaces Site.Hosts with nodes. A host's nodes are adjacent and count as one for the default number of
// shards, so that with three of them each host has one leader and two followers.
func (t *Topology) expandHosts() error {
	clientPort, peerPort := int(cmp.Or(t.ClientPort, defaultClientPort)), int(cmp.Or(t.PeerPort, defaultPeerPort))
	useCounts := map[string]int{}
	for index := range t.Sites {
		site := &t.Sites[index]
		nodesPerHost := int(max(t.NodesPerHost, 1))
		if nodesPerHost > 1 {
			site.ShardCount = cmp.Or(site.ShardCount, len(site.Nodes)+len(site.Hosts))
		}
		for _, host := range site.Hosts {
			if !isHost(host) {
				return fmt.Errorf("hosts of site %q lists %q; expected a host name or an IP address, without a port", site.Name, host)
			}
			for range nodesPerHost {
				site.Nodes = append(site.Nodes, Member{
					Name:          fmt.Sprintf("%s-node-%d", site.Name, len(site.Nodes)+1),
					ClientAddress: net.JoinHostPort(host, strconv.Itoa(clientPort+useCounts[host])),
					PeerAddress:   net.JoinHostPort(host, strconv.Itoa(peerPort+useCounts[host])),
				})
				useCounts[host]++
			}
		}
		site.Hosts = nil
	}
	return nil
}

// setCoordinatorCounts gives each site without a count the initial one of stored, on which data depends, or else the default.
func (t *Topology) setCoordinatorCounts(stored *Cluster) {
	for index := range t.Sites {
		site, machines := &t.Sites[index], map[string]bool{}
		for _, member := range site.Nodes {
			machines[topology.GetMachine(member.PeerAddress)] = true
		}
		count := topology.GetDefaultCoordinatorCount(len(machines))
		if stored != nil && index < len(stored.Sites) {
			count = len(stored.topology.GetInitial().Sites[index].Coordinators)
		}
		site.CoordinatorCount = cmp.Or(site.CoordinatorCount, count)
	}
}

func (t *Topology) validateNodes() error {
	if t.ListenHost != "" && !isHost(t.ListenHost) {
		return fmt.Errorf("listen-host is %q; expected a host name or an IP address, without a port", t.ListenHost)
	}
	if err := durablefile.CheckLocalPath(t.DataDirectory); err != nil {
		return fmt.Errorf("data-dir: %w", err)
	}
	if validity := t.ServerCertificateValidity.Duration; validity != 0 && (validity < time.Second || validity > certs.MaxServerValidity) {
		return fmt.Errorf("server-certificate-validity %s is outside the range 1s to %s", validity, certs.MaxServerValidity)
	}
	for _, name := range t.ServerNames {
		if !isHost(name) {
			return fmt.Errorf("server-names lists %q; expected a host name or an IP address, without a port", name)
		}
	}
	for _, member := range t.members {
		if err := CheckNodeName(member.Name); err != nil {
			return fmt.Errorf("%w; list the site's nodes to name them", err)
		}
		if port := t.getGRPCPort(member); t.GRPCPort != 0 && !t.isPortUnused(member, port) {
			return fmt.Errorf("grpc-port %d gives node %q the port %d, which is in use or out of range", t.GRPCPort, member.Name, port)
		}
	}
	node := t.NewNode(t.members[0])
	node.Cluster = &t.Cluster
	return cmp.Or(checkHosts(t.members), node.validateTuning(), node.validateTelemetry(), node.validateRetention())
}

// CheckNodeName returns an error unless name is safe as the name of a directory.
func CheckNodeName(name string) error {
	if !plainNamePattern.MatchString(name) {
		return fmt.Errorf("node name %q names a directory, so it may have only letters, digits, '.', '_' and '-'", name)
	}
	return nil
}

// NewNode returns the file of member, without the paths of the cluster file and the certificates.
func (t *Topology) NewNode(member Member) Node {
	node := Node{Name: member.Name, DataDirectory: "data", AllowUnauthenticatedClients: t.AllowUnauthenticatedClients,
		EnableFaults: t.EnableFaults, LogLevel: t.LogLevel, LogFormat: t.LogFormat, Tracing: t.Tracing, Tuning: t.Tuning, Retention: t.Retention}
	if t.DataDirectory != "" {
		node.DataDirectory = filepath.Join(t.DataDirectory, member.Name)
	}
	if t.ListenHost != "" {
		node.PeerListenAddress, node.ClientListenAddress = replaceHost(member.PeerAddress, t.ListenHost), replaceHost(member.ClientAddress, t.ListenHost)
	}
	node.GRPCListenAddress = replacePort(cmp.Or(node.ClientListenAddress, member.ClientAddress), t.getGRPCPort(member))
	return node
}

// getGRPCPort returns 0, which selects a free port, if the file chooses member's client port but no gRPC port.
func (t *Topology) getGRPCPort(member Member) int {
	_, portText, _ := net.SplitHostPort(member.ClientAddress) // Validate has parsed the address.
	clientPort, _ := strconv.Atoi(portText)
	if t.GRPCPort != 0 {
		return clientPort + int(t.GRPCPort) - int(cmp.Or(t.ClientPort, defaultClientPort))
	}
	port := clientPort + defaultGRPCPort - defaultClientPort
	if clientPort < defaultClientPort || clientPort >= defaultPeerPort || !t.isPortUnused(member, port) {
		return 0
	}
	return port
}

// isPortUnused reports whether port is valid, and is no client or peer port at the host of member.
func (t *Topology) isPortUnused(member Member, port int) bool {
	addresses := []string{replacePort(member.ClientAddress, port), replacePort(member.PeerAddress, port)}
	usesPort := func(other Member) bool {
		return slices.Contains(addresses, other.ClientAddress) || slices.Contains(addresses, other.PeerAddress)
	}
	return port > 0 && port <= math.MaxUint16 && !usesPort(member) && !slices.ContainsFunc(t.members, usesPort)
}

func replacePort(address string, port int) string {
	host, _ := parseHost(address)
	return net.JoinHostPort(host, strconv.Itoa(port))
}

func replaceHost(address, host string) string {
	_, port, _ := net.SplitHostPort(address) // Validate has parsed address.
	return net.JoinHostPort(host, port)
}
