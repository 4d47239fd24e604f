package config

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/durablefile"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/resource"
)

// Node is the file of one node. A relative path in it resolves from the file's directory.
type Node struct {
	Name          string `toml:"name"`
	ClusterPath   string `toml:"cluster-file"`
	DataDirectory string `toml:"data-dir"`
	// CAPath, CertificatePath and KeyPath are the PEM files for mutual TLS between nodes.
	CAPath          string `toml:"ca-file"`
	CertificatePath string `toml:"certificate-file"`
	KeyPath         string `toml:"key-file"`
	// ServerCertificatePath and ServerKeyPath are the PEM files of the client port, and ClientsPath lists
	// its clients. They apply if the cluster authenticates clients.
	ServerCertificatePath string `toml:"server-certificate-file,omitempty"`
	ServerKeyPath         string `toml:"server-key-file,omitempty"`
	ClientsPath           string `toml:"clients-file,omitempty"`
	// PeerListenAddress and ClientListenAddress default to the node's addresses in the cluster file.
	PeerListenAddress   string `toml:"peer-listen-address,omitempty"`
	ClientListenAddress string `toml:"client-listen-address,omitempty"`
	// GRPCListenAddress, unless empty, opens a second port that serves only gRPC, at a lower cost. Port 0 selects a free one.
	GRPCListenAddress string `toml:"grpc-listen-address,omitempty"`
	// AllowUnauthenticatedClients permits a client address that is not loopback without authentication.
	AllowUnauthenticatedClients bool       `toml:"allow-unauthenticated-clients,omitempty"`
	EnableFaults                bool       `toml:"enable-fault-injection,omitempty"`
	LogLevel                    slog.Level `toml:"log-level,omitempty"`
	// LogFormat is "text", the default, or LogFormatJSON.
	LogFormat string `toml:"log-format,omitempty"`
	// EnableDashboardControls shows the dashboard's forms, with which `dev` lets a user try the application.
	EnableDashboardControls bool    `toml:"enable-dashboard-controls,omitempty"`
	Tracing                 Tracing `toml:"tracing,omitzero"`
	Tuning                  Tuning  `toml:"tuning,omitzero"`
	// Retention has, by the name of a retention rule, the age above which the node frees the records of the shards that it leads.
	Retention map[string]Duration `toml:"retention,omitempty"`

	// Cluster is the content of ClusterPath, and ID is this node's ID in its topology.
	Cluster *Cluster     `toml:"-"`
	ID      ident.NodeID `toml:"-"`
	// Live starts at Cluster. The node's runtime updates it.
	Live *LiveCluster `toml:"-"`
}

// Tuning holds a node's optional parameters. A zero field selects the default. protocol.Settings
// describes the fields of the same names.
type Tuning struct {
	// RemovedFrameInterval and RemovedProposalInterval are read only to refuse them with the upgrade step.
	RemovedFrameInterval    Duration `toml:"frame-interval,omitzero"`
	RemovedProposalInterval Duration `toml:"proposal-interval,omitzero"`
	// TickInterval is the mean interval between iterations of the node's loop under load.
	TickInterval Duration `toml:"tick-interval,omitzero"`
	// ExecutorCount is the number of the engine's executors.
	ExecutorCount int `toml:"executor-count,omitzero"`
	// ParallelUtilization is the share of one processor above which the node uses its other processors too. 0.9 saves
	// a quarter of a loaded node's processor time on a machine without steal time. It is not the default, because with steal
	// time it saves little and lengthens the tail (journal/processor-count.md).
	ParallelUtilization float64 `toml:"parallel-utilization,omitzero"`
	// HedgeAppends, unless nil, sets protocol.Settings.HedgesAppends.
	HedgeAppends *bool `toml:"hedge-appends,omitempty"`
	// FixedPlacement sets protocol.Settings.IsPlacementFixed.
	FixedPlacement bool `toml:"fixed-placement,omitempty"`
	// DrainTimeout is how long a graceful shutdown waits for open interactive transactions.
	DrainTimeout Duration `toml:"drain-timeout,omitzero"`
	// ReplacementDelay is how long a node may be silent before the groups that this node leads replace its replicas.
	ReplacementDelay Duration `toml:"replacement-delay,omitzero"`
	// BlockCacheBytes bounds the store's cache of file blocks and, separately, its filter of all keys.
	BlockCacheBytes uint64 `toml:"block-cache-bytes,omitempty"`
	// MaxClientConnections bounds the connections of the client port, and MaxClientStreams those of Go clients.
	MaxClientConnections uint32 `toml:"max-client-connections,omitempty"`
	MaxClientStreams     uint32 `toml:"max-client-streams,omitempty"`
	// MaxPendingBytes bounds the unanswered requests of all clients.
	MaxPendingBytes int64 `toml:"max-pending-bytes,omitempty"`
	// ClientIOTimeout is how long a client may take to send one request, or to accept one write.
	ClientIOTimeout Duration `toml:"client-io-timeout,omitzero"`

	Lease                  Duration `toml:"lease,omitzero"`
	CohortPeriod           Duration `toml:"cohort-period,omitzero"`
	HeartbeatInterval      Duration `toml:"heartbeat-interval,omitzero"`
	ElectionTimeout        Duration `toml:"election-timeout,omitzero"`
	CheckpointInterval     Duration `toml:"checkpoint-interval,omitzero"`
	CheckpointBytes        uint32   `toml:"checkpoint-bytes,omitempty"`
	CacheBytes             uint64   `toml:"cache-bytes,omitempty"`
	MaxRunningTransactions uint32   `toml:"max-running-transactions,omitempty"`
	MaxOpenTransactions    uint32   `toml:"max-open-transactions,omitempty"`
	VersionBytes           uint32   `toml:"version-bytes,omitempty"`
	FeedRetention          Duration `toml:"feed-retention,omitzero"`
	FeedRetentionBytes     uint64   `toml:"feed-retention-bytes,omitempty"`
	// MaxShardLocks and MaxShardBytes set protocol.Settings.ShardLimits.
	MaxShardLocks uint32 `toml:"max-shard-locks,omitempty"`
	MaxShardBytes uint32 `toml:"max-shard-bytes,omitempty"`
}

const (
	defaultParallelUtilization  = 0.2
	defaultMaxClientConnections = 16_384
	defaultMaxClientStreams     = 1024
	defaultMaxPendingBytes      = 256 << 20
	// minPendingBytes fits the largest request.
	minPendingBytes        = 4 * protocol.MaxPayloadBytes
	defaultClientIOTimeout = 30 * time.Second
	// maxFeedRetentionBytes bounds the index of segments, which each checkpoint of a coordinator has, to about 5 MB.
	maxFeedRetentionBytes = 64 << 30
	maxFeedRetention      = 10 * 365 * 24 * time.Hour
)

// LoadNode reads and validates the node file at path and the cluster file that it names.
func LoadNode(path string) (*Node, error) {
	node := &Node{}
	if err := DecodeFile(path, node); err != nil {
		return nil, err
	}
	if err := node.resolvePaths(path); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var err error
	if node.Cluster, err = LoadCluster(node.ClusterPath); err != nil {
		return nil, err
	}
	node.Live = newLiveCluster(node.Cluster)
	if err := node.resolveAddresses(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := cmp.Or(node.validateTuning(), node.validateTelemetry(), node.validateRetention()); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return node, nil
}

func (n *Node) resolvePaths(configPath string) error {
	directory, err := filepath.Abs(filepath.Dir(configPath))
	if err != nil {
		return err
	}
	for _, field := range []struct {
		key        string
		path       *string
		isRequired bool
	}{
		{"cluster-file", &n.ClusterPath, true}, {"data-dir", &n.DataDirectory, true},
		{"ca-file", &n.CAPath, true}, {"certificate-file", &n.CertificatePath, true}, {"key-file", &n.KeyPath, true},
		{"server-certificate-file", &n.ServerCertificatePath, false}, {"server-key-file", &n.ServerKeyPath, false}, {"clients-file", &n.ClientsPath, false},
	} {
		if *field.path == "" && field.isRequired {
			return fmt.Errorf("%s is missing", field.key)
		}
		if err := durablefile.CheckLocalPath(*field.path); err != nil {
			return fmt.Errorf("%s: %w", field.key, err)
		}
		if *field.path != "" && !filepath.IsAbs(*field.path) {
			*field.path = filepath.Join(directory, *field.path)
		}
	}
	return nil
}

func (n *Node) resolveAddresses() error {
	self := n.Cluster.GetTopology().FindNode(n.Name)
	if self == nil {
		return fmt.Errorf("name %q is not a node in %s", n.Name, n.ClusterPath)
	}
	n.ID = self.ID
	member := n.Cluster.GetMember(n.ID)
	n.PeerListenAddress = cmp.Or(n.PeerListenAddress, member.PeerAddress)
	n.ClientListenAddress = cmp.Or(n.ClientListenAddress, member.ClientAddress)
	if _, ok := parseHost(n.PeerListenAddress); !ok {
		return fmt.Errorf("peer-listen-address is %q; expected host:port", n.PeerListenAddress)
	}
	host, ok := parseHost(n.ClientListenAddress)
	if !ok {
		return fmt.Errorf("client-listen-address is %q; expected host:port", n.ClientListenAddress)
	}
	return cmp.Or(n.validateAuthentication(IsLoopbackHost(host)), n.validateGRPCAddress())
}

func (n *Node) validateGRPCAddress() error {
	if n.GRPCListenAddress == "" {
		return nil
	}
	host, port, splitErr := net.SplitHostPort(n.GRPCListenAddress)
	_, parseErr := strconv.ParseUint(port, 10, 16)
	clientHost, _ := parseHost(n.ClientListenAddress)
	switch {
	case splitErr != nil || parseErr != nil:
		return fmt.Errorf("grpc-listen-address is %q; expected host:port", n.GRPCListenAddress)
	case n.GRPCListenAddress == n.ClientListenAddress || n.GRPCListenAddress == n.PeerListenAddress:
		return fmt.Errorf("grpc-listen-address %q is also the node's client or peer address", n.GRPCListenAddress)
	case !n.Cluster.AuthenticateClients && IsLoopbackHost(clientHost) && !IsLoopbackHost(host):
		return fmt.Errorf("grpc-listen-address %q must be loopback like the client address, because %s does not set authenticate-clients",
			n.GRPCListenAddress, n.ClusterPath)
	}
	return nil
}

func (n *Node) validateAuthentication(isLoopback bool) error {
	paths := []string{n.ServerCertificatePath, n.ServerKeyPath, n.ClientsPath}
	switch isAuthenticated := n.Cluster.AuthenticateClients; {
	case isAuthenticated && slices.Contains(paths, ""):
		return fmt.Errorf("authenticate-clients in %s requires server-certificate-file, server-key-file and clients-file", n.ClusterPath)
	case isAuthenticated && n.AllowUnauthenticatedClients:
		return fmt.Errorf("allow-unauthenticated-clients contradicts authenticate-clients in %s", n.ClusterPath)
	case !isAuthenticated && cmp.Or(paths...) != "":
		return fmt.Errorf("server-certificate-file, server-key-file and clients-file have no effect without authenticate-clients in %s", n.ClusterPath)
	case !isAuthenticated && !isLoopback && !n.AllowUnauthenticatedClients:
		return fmt.Errorf("client address %q is not loopback, so %s must set authenticate-clients = true; "+
			"on a trusted network, set allow-unauthenticated-clients = true instead", n.ClientListenAddress, n.ClusterPath)
	}
	return nil
}

// IsDevelopment reports whether the client port is on loopback and has no authentication, as in `dev`.
func (n *Node) IsDevelopment() bool {
	host, _ := parseHost(n.ClientListenAddress)
	return IsLoopbackHost(host) && !n.Cluster.AuthenticateClients && !n.AllowUnauthenticatedClients
}

// MinRetention is the lowest value of Node.Retention. With 0, a new ID could expire before its first request.
const MinRetention = time.Second

func (n *Node) validateRetention() error {
	for rule, retention := range n.Retention {
		if retention.Duration < MinRetention {
			return fmt.Errorf("retention.%s %s is below the minimum %s; omit the key to keep the records", rule, retention, MinRetention)
		}
	}
	return nil
}

func (n *Node) validateTuning() error {
	n.Tuning.TickInterval = cmp.Or(n.Tuning.TickInterval, Duration{getDefaultTickInterval()})
	n.Tuning.ExecutorCount = cmp.Or(n.Tuning.ExecutorCount, GetDefaultExecutorCount(runtime.GOMAXPROCS(0), resource.GetMemoryLimit()))
	n.Tuning.ParallelUtilization = cmp.Or(n.Tuning.ParallelUtilization, defaultParallelUtilization)
	n.Tuning.MaxClientStreams = cmp.Or(n.Tuning.MaxClientStreams, defaultMaxClientStreams)
	n.Tuning.ClientIOTimeout = cmp.Or(n.Tuning.ClientIOTimeout, Duration{defaultClientIOTimeout})
	n.Tuning.fitMemory(resource.GetMemoryLimit(), len(n.Cluster.GetTopology().ListHostedGroups(n.ID)))
	settings := n.GetSettings()
	n.Tuning.DrainTimeout.Duration = settings.DrainTimeout
	switch {
	case n.Tuning.MaxPendingBytes < minPendingBytes:
		return fmt.Errorf("tuning.max-pending-bytes %d is below the minimum %d", n.Tuning.MaxPendingBytes, minPendingBytes)
	case n.Tuning.FeedRetentionBytes > maxFeedRetentionBytes:
		return fmt.Errorf("tuning.feed-retention-bytes %d is above the maximum %d", n.Tuning.FeedRetentionBytes, maxFeedRetentionBytes)
	case settings.FeedRetention > maxFeedRetention:
		return fmt.Errorf("tuning.feed-retention %s is above the maximum %s", settings.FeedRetention, maxFeedRetention)
	case n.Tuning.ExecutorCount < ident.MinExecutorCount || n.Tuning.ExecutorCount > ident.MaxExecutorCount:
		return fmt.Errorf("tuning.executor-count %d is outside the range %d to %d", n.Tuning.ExecutorCount, ident.MinExecutorCount, ident.MaxExecutorCount)
	case n.Tuning.ParallelUtilization < 0 || math.IsNaN(n.Tuning.ParallelUtilization):
		return fmt.Errorf("tuning.parallel-utilization %g is not positive", n.Tuning.ParallelUtilization)
	case n.Tuning.RemovedFrameInterval.Duration != 0 || n.Tuning.RemovedProposalInterval.Duration != 0:
		return errors.New("tuning has frame-interval or proposal-interval, but the node now derives both; delete those lines")
	case n.Tuning.TickInterval.Duration > settings.HeartbeatInterval:
		return fmt.Errorf("tuning.tick-interval %s exceeds tuning.heartbeat-interval %s", n.Tuning.TickInterval, settings.HeartbeatInterval)
	case settings.ElectionTimeout < 2*settings.HeartbeatInterval:
		return fmt.Errorf("tuning.election-timeout %s is less than twice tuning.heartbeat-interval %s", settings.ElectionTimeout, settings.HeartbeatInterval)
	case settings.Deadline < protocol.MinPeriodsPerDeadline*settings.CohortPeriod:
		return fmt.Errorf("the cluster's deadline %s is less than %d times tuning.cohort-period %s", settings.Deadline, protocol.MinPeriodsPerDeadline, settings.CohortPeriod)
	}
	return nil
}

// GetSettings returns the protocol parameters of this node.
func (n *Node) GetSettings() protocol.Settings {
	settings, tuning := protocol.NewSettings(), n.Tuning
	settings.Elimination = eliminations[n.Cluster.Elimination]
	settings.SetDeadline(n.Cluster.Deadline.Duration)
	settings.SkewBound = n.Cluster.SkewBound.Duration
	settings.DrainTimeout = cmp.Or(tuning.DrainTimeout.Duration, settings.DrainTimeout)
	settings.ReplacementDelay = cmp.Or(tuning.ReplacementDelay.Duration, settings.ReplacementDelay)
	settings.IsPlacementFixed = tuning.FixedPlacement
	settings.Lease = cmp.Or(tuning.Lease.Duration, settings.Lease)
	settings.CohortPeriod = cmp.Or(tuning.CohortPeriod.Duration, settings.CohortPeriod)
	settings.HeartbeatInterval = cmp.Or(tuning.HeartbeatInterval.Duration, settings.HeartbeatInterval)
	settings.ElectionTimeout = cmp.Or(tuning.ElectionTimeout.Duration, settings.ElectionTimeout)
	if settings.HedgesAppends = runtime.GOMAXPROCS(0) > 1; tuning.HedgeAppends != nil {
		settings.HedgesAppends = *tuning.HedgeAppends
	}
	if n.Cluster.countColocatedNodes(n.Name) > runtime.NumCPU() {
		// Each entry wakes the node and its followers, which then compete for the cores.
		settings.ProposalInterval *= 2
	}
	settings.CheckpointInterval = cmp.Or(tuning.CheckpointInterval.Duration, settings.CheckpointInterval)
	settings.CheckpointBytes = cmp.Or(int(tuning.CheckpointBytes), settings.CheckpointBytes)
	settings.FeedRetention = cmp.Or(tuning.FeedRetention.Duration, settings.FeedRetention)
	settings.FeedRetentionBytes = cmp.Or(int64(tuning.FeedRetentionBytes), settings.FeedRetentionBytes)
	settings.CacheBytes = cmp.Or(int(tuning.CacheBytes), settings.CacheBytes)
	settings.VersionBytes = cmp.Or(int(tuning.VersionBytes), settings.VersionBytes)
	settings.ShardLimits.MaxLocks = cmp.Or(int(tuning.MaxShardLocks), settings.ShardLimits.MaxLocks)
	settings.ShardLimits.MaxBytes = cmp.Or(int(tuning.MaxShardBytes), settings.ShardLimits.MaxBytes)
	settings.MaxBulkBytes = max(2*int(cmp.Or(tuning.MaxPendingBytes, defaultMaxPendingBytes)),
		int(min(minBulkBytes, resource.GetMemoryLimit()/bulkDivisor)))
	settings.MaxRunningTransactions = cmp.Or(int(tuning.MaxRunningTransactions), settings.MaxRunningTransactions)
	settings.MaxOpenTransactions = cmp.Or(int(tuning.MaxOpenTransactions), settings.MaxOpenTransactions)
	return settings
}

// IsLoopbackHost reports whether host, without a port, is "localhost" or a loopback IP address.
func IsLoopbackHost(host string) bool {
	address, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && address.IsLoopback()
}

// getDefaultTickInterval favours latency over CPU time, unless the node has only one processor (journal/node-runtime.md).
func getDefaultTickInterval() time.Duration {
	if runtime.GOMAXPROCS(0) == 1 {
		return 2 * time.Millisecond
	}
	return time.Millisecond
}
