// Scheduler allocates CPUs and GPUs to jobs across sites. A job takes both at the first of its sites
// that has them. A site that has the CPUs but not the GPUs aborts its subtransaction, and the job's
// transaction continues at the next site.
//
// It imports only public packages, so a copy of this directory builds in any module.
//
//	go run ./examples/scheduler dev --sites 3
//	go run ./examples/scheduler submit job-1 site-01 site-02 --cpus 8 --gpus 2
//	go run ./examples/scheduler pool site-01
//	go run ./examples/scheduler finish job-1
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/cli"
)

const (
	commandTimeout = 15 * time.Second
	sampleCPUCount = 64
	// sampleGPUStep is how many more GPUs each site has than the previous one. The first has none.
	sampleGPUStep = 4
)

func main() {
	root := cli.NewCommand("scheduler", newApplication(), cli.Options{
		Short: "Allocate CPUs and GPUs to jobs across sites",
		Seed: func(ctx context.Context, _ *cobra.Command, cluster cli.DevCluster) error {
			return createSamplePools(ctx, cluster.Client, cluster.Sites)
		},
	})
	root.AddCommand(newSubmitCommand(), newFinishCommand(), newPoolCommand())
	os.Exit(cli.Execute(root))
}

func createSamplePools(ctx context.Context, client *fencetx.Client, sites []string) error {
	for index, site := range sites {
		pool := Pool{site, Resources{sampleCPUCount, int64(index) * sampleGPUStep}}
		if _, err := createPool.Run(ctx, client, pool, fencetx.WithIdempotent()); err != nil {
			return err
		}
	}
	return nil
}

// remoteAction returns a command's result, for --json and as text.
type remoteAction func(ctx context.Context, client *fencetx.Client, arguments []string) (value any, text string, err error)

// attachAction makes command run action against the node at --url.
func attachAction(command *cobra.Command, action remoteAction) *cobra.Command {
	remote := cli.AddRemoteFlags(command, commandTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, cancel := remote.NewContext(command)
		defer cancel()
		client, err := remote.Dial(ctx)
		if err != nil {
			return err
		}
		value, text, err := action(ctx, client, arguments)
		if err == nil {
			err = cli.PrintResult(command, value, text)
		}
		return errors.Join(err, client.Close())
	}
	return command
}

func newSubmitCommand() *cobra.Command {
	command := &cobra.Command{Use: "submit ID SITE...", Short: "Start a job at the first site that has its resources", Args: cobra.MinimumNArgs(2)}
	var resources Resources
	command.Flags().Int64Var(&resources.CPUCount, "cpus", 1, "number of CPUs")
	command.Flags().Int64Var(&resources.GPUCount, "gpus", 0, "number of GPUs")
	return attachAction(command, func(ctx context.Context, client *fencetx.Client, arguments []string) (any, string, error) {
		job := Job{ID: arguments[0], Sites: arguments[1:], Resources: resources}
		allocation, err := submitJob.Run(ctx, client, job, fencetx.WithIdempotent())
		return allocation, fmt.Sprintf("job %s runs at %s", job.ID, allocation.Site), err
	})
}

func newFinishCommand() *cobra.Command {
	command := &cobra.Command{Use: "finish ID", Short: "Return a job's resources to their pool", Args: cobra.ExactArgs(1)}
	return attachAction(command, func(ctx context.Context, client *fencetx.Client, arguments []string) (any, string, error) {
		none, err := finishJob.Run(ctx, client, arguments[0], fencetx.WithIdempotent())
		return none, fmt.Sprintf("job %s has finished", arguments[0]), err
	})
}

func newPoolCommand() *cobra.Command {
	command := &cobra.Command{Use: "pool SITE", Short: "Show the free resources of a site", Args: cobra.ExactArgs(1)}
	return attachAction(command, func(ctx context.Context, client *fencetx.Client, arguments []string) (any, string, error) {
		pool, err := getPool.Run(ctx, client, arguments[0], fencetx.WithSnapshot())
		return pool, fmt.Sprintf("%s has %d CPUs and %d GPUs free", pool.Site, pool.CPUCount, pool.GPUCount), err
	})
}
