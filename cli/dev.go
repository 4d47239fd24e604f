package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/internal/server/dashboard"
)

type devCommand struct {
	options         Options
	cluster         devcluster.Options
	startTimeout    time.Duration
	isEmpty, isDemo bool
}

func newDevCommand(options Options) *cobra.Command {
	dev := &devCommand{options: options}
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a cluster on loopback, one process for each node",
		Long: "Run a cluster on loopback, one process for each node, until SIGINT or SIGTERM. The data persists in the data directory,\n" +
			"which also fixes --sites, --nodes-per-site and --orphan-elimination. A node that dies is not restarted.",
		Args: cobra.NoArgs,
		RunE: dev.runCluster,
	}
	flags := command.Flags()
	flags.IntVar(&dev.cluster.SiteCount, "sites", 0, fmt.Sprintf("number of sites, at least 3 (default %d)", devcluster.DefaultSiteCount))
	flags.IntVar(&dev.cluster.NodesPerSite, "nodes-per-site", 0, "number of nodes at each site (default 1)")
	flags.StringVar(&dev.cluster.Elimination, "orphan-elimination", "", "hybrid, eager or lazy (default hybrid)")
	flags.StringVar(&dev.cluster.DataDirectory, "data-dir", "fencetx-data", "`directory` of the configuration, data and logs")
	flags.IntVar(&dev.cluster.BasePort, "base-port", defaultBasePort, "first of two ports for each node; 0 selects free ports")
	flags.Func("rtt", "`range` of emulated round trips between the nearest and the farthest sites, such as 10ms-80ms (default none)", func(text string) error {
		return dev.cluster.RoundTrips.UnmarshalText([]byte(text))
	})
	flags.Func("tuning", "a `line` of the nodes' tuning table, such as \"election-timeout='3s'\"; may be repeated", dev.cluster.Tuning.ApplyText)
	flags.BoolVar(&dev.cluster.EnableFaults, "enable-fault-injection", false, "let the nodes accept the fault command")
	flags.StringVar(&dev.cluster.Tracing.Endpoint, "trace-endpoint", "", "`URL` of an OTLP/HTTP collector, such as http://127.0.0.1:4318 (default no tracing)")
	dev.cluster.Tracing.SampleRatio = flags.Float64("trace-sample-ratio", 1, "share of the transactions that are traced")
	flags.DurationVar(&dev.startTimeout, "start-timeout", 2*time.Minute, "time limit for the nodes to become ready")
	flags.BoolVar(&dev.isEmpty, "empty", false, "load no sample data")
	if options.Demo != nil {
		flags.BoolVar(&dev.isDemo, "demo", false, "run the demonstration once the cluster is ready")
		command.MarkFlagsMutuallyExclusive("empty", "demo")
	}
	return command
}

func (d *devCommand) runCluster(command *cobra.Command, _ []string) error {
	for name, count := range map[string]int{"sites": d.cluster.SiteCount, "nodes-per-site": d.cluster.NodesPerSite} {
		if command.Flags().Changed(name) && count == 0 {
			return WithExitCode(fmt.Errorf("--%s is 0; a cluster has at least 3 sites and 1 node per site", name), ExitUsage)
		}
	}
	if err := d.cluster.Tracing.Validate(); err != nil {
		return WithExitCode(err, ExitUsage)
	}
	ctx := command.Context()
	d.cluster.OnExit = func(node devcluster.Node, err error) {
		// A terminal sends its SIGINT to the nodes too.
		if ctx.Err() == nil {
			command.PrintErrf("%v\nRestart it with: %s node --config %s\n", err, command.Root().Name(), node.ConfigPath)
		}
	}
	command.PrintErrf("Starting the cluster in %s\n", d.cluster.DataDirectory)
	startContext, cancel := context.WithTimeoutCause(ctx, d.startTimeout, fmt.Errorf("the cluster is not ready after --start-timeout %s", d.startTimeout))
	defer cancel()
	cluster, err := devcluster.Start(startContext, d.cluster)
	if err != nil {
		return ignoreAfterSignal(ctx, err)
	}
	if err = d.announceCluster(command, cluster); err == nil {
		command.PrintErrln("Press Ctrl-C to stop the cluster.")
		<-ctx.Done()
	}
	return errors.Join(ignoreAfterSignal(ctx, err), cluster.Stop())
}

// ignoreAfterSignal returns nil once ctx has ended, because a signal during startup is a normal stop.
func ignoreAfterSignal(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// announceCluster seeds the cluster, writes cluster.json, prints the addresses and runs the demonstration.
func (d *devCommand) announceCluster(command *cobra.Command, cluster *devcluster.Cluster) error {
	status, err := admin.NewClient(cluster.GetURLs()[0]).GetClusterStatus(command.Context())
	if err != nil {
		return err
	}
	for _, problem := range status.DataProblems {
		command.PrintErrln("Data problem:", renameExecutable(command, problem))
	}
	if d.options.Seed != nil && !d.isEmpty && len(status.DataProblems) == 0 {
		if err := runHook(command, cluster, d.options.Seed); err != nil {
			return fmt.Errorf("load sample data: %w", err)
		}
	}
	manifestPath, err := cluster.WriteManifest()
	if err != nil {
		return err
	}
	nodes := cluster.GetNodes()
	text := fmt.Sprintf("Cluster ready: %d sites, %d nodes, %s orphan elimination\n", len(cluster.Config.Sites), len(nodes), cluster.Config.Elimination) +
		fmt.Sprintf("  API        %s (every node serves it; see %s)\n", nodes[0].URL, manifestPath) +
		fmt.Sprintf("  gRPC       %s (faster than gRPC on the API port)\n", nodes[0].GRPCURL) +
		fmt.Sprintf("  Dashboard  %s%s\n", nodes[0].URL, dashboard.Path) +
		fmt.Sprintf("  Data       %s (persists across restarts)\n", cluster.Directory) +
		fmt.Sprintf("  Logs       %s", filepath.Join(cluster.Directory, "*", filepath.Base(nodes[0].LogPath)))
	if err := PrintResult(command, devcluster.Manifest{Nodes: nodes}, text); err != nil || !d.isDemo {
		return err
	}
	return runHook(command, cluster, d.options.Demo)
}

func runHook(command *cobra.Command, cluster *devcluster.Cluster, hook DevHook) error {
	client, err := fencetx.Dial(command.Context(), fencetx.ClientConfig{URLs: cluster.GetURLs()})
	if err != nil {
		return err
	}
	err = hook(command.Context(), command, DevCluster{URLs: cluster.GetURLs(), Sites: cluster.GetSites(), Client: client})
	return errors.Join(err, client.Close())
}
