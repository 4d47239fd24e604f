package cli

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/resource"
	"github.com/galloway-freight/fencetx/internal/server/crash"
	"github.com/galloway-freight/fencetx/internal/server/heap"
	"github.com/galloway-freight/fencetx/node"
)

func newNodeCommand(application fencetx.Application, options Options) *cobra.Command {
	var configPath string
	var isValidation bool
	command := &cobra.Command{
		Use:   "node --config FILE",
		Short: "Run one node",
		Long:  "Run one node. SIGTERM hands over its leaderships before it exits; SIGINT exits at once. Neither loses a commit.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cfg, err := config.LoadNode(configPath)
			if err != nil {
				return WithExitCode(err, ExitUsage)
			}
			if isValidation {
				return validateNode(command, configPath, cfg)
			}
			if cfg.EnableFaults && options.RegisterFaultProcedures != nil {
				application.Registry = cmp.Or(application.Registry, fencetx.NewRegistry())
				library := nodeapi.RootLibrary.(nodeapi.Library[fencetx.Tx, fencetx.Client, fencetx.Registry])
				library.AddFaultProcedures(application.Registry, func() {
					options.RegisterFaultProcedures(application.Registry, filepath.Dir(configPath))
				})
			}
			return runNode(command.Context(), configPath, application)
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "the node's TOML `file`")
	command.Flags().BoolVar(&isValidation, "validate", false, "check the node and cluster files and the certificates, and exit")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}

func runNode(ctx context.Context, configPath string, application fencetx.Application) error {
	defer discardSignals(syscall.SIGHUP, syscall.SIGPIPE)()
	// The collector is paced during the drain too.
	tuningContext, stopTuning := context.WithCancel(context.WithoutCancel(ctx))
	defer stopTuning()
	resource.FollowLimits(tuningContext)
	heap.Tune(tuningContext)
	crash.Allow()
	started, err := node.Start(context.WithoutCancel(ctx), configPath, application)
	if err != nil {
		return WithExitCode(err, ExitFailure)
	}
	stopped := make(chan error, 1)
	go func() { stopped <- started.Wait() }()
	select {
	case err = <-stopped:
	case <-ctx.Done():
		// Shutdown skips the drain if its context has ended.
		if errors.Is(context.Cause(ctx), errTerminated) {
			ctx = context.WithoutCancel(ctx)
		}
		err = started.Shutdown(ctx)
	}
	return WithExitCode(err, ExitFailure)
}
