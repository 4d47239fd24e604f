// Package cli gives an application's binary the commands that run and operate a fencetx cluster,
// such as dev, init, node, status and backup.
//
//	func main() { os.Exit(cli.Execute(cli.NewCommand("inventory", application, cli.Options{}))) }
//
// An application adds its own commands with AddCommand. Such a command sets RunE, prints results with
// PrintResult and progress to stderr, and returns its errors, from which Execute derives the exit code.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/cliflag"
	"github.com/galloway-freight/fencetx/internal/security/auth"
)

// environmentPrefix precedes the upper-case name of a flag in its environment variable.
const environmentPrefix = "FENCETX_"

// errorOutputTimeout lets a failed node exit, and so be restarted, although nothing reads its stderr.
const errorOutputTimeout = 5 * time.Second

// Options customize the commands. Every field is optional.
type Options struct {
	// Short is the one-line description of the binary.
	Short string
	// Version is that of the application. `version` prints it, and `status` and the dashboard show it for each node.
	Version string
	// Seed loads sample data. `dev` runs it at every start without --empty, before it writes
	// cluster.json, so it must be idempotent.
	Seed DevHook
	// Demo shows the application at work. `dev --demo` runs it once the cluster is ready.
	Demo DevHook
	// RecordFlags let the `locks` command name records in the application's terms.
	RecordFlags []RecordFlag
	// RegisterFaultProcedures adds procedures that only a node with enable-fault-injection hosts. They
	// may keep files in configDirectory, which holds the node's file and survives the loss of its data.
	// A client's call of one also needs the operator right.
	RegisterFaultProcedures func(registry *fencetx.Registry, configDirectory string)
}

// DevHook is application code that `dev` runs against its cluster. An error stops the cluster.
type DevHook func(ctx context.Context, command *cobra.Command, cluster DevCluster) error

// DevCluster describes the running cluster to a DevHook.
type DevCluster struct {
	// URLs has the client URL of each node, in the order of Sites.
	URLs  []string
	Sites []string
	// Client is open until the hook returns.
	Client *fencetx.Client
}

// NewCommand returns the root command of a binary called name, whose nodes host application.
func NewCommand(name string, application fencetx.Application, options Options) *cobra.Command {
	application.Version = cmp.Or(options.Version, application.Version)
	root := &cobra.Command{Use: name, Short: options.Short, SilenceErrors: true, SilenceUsage: true}
	root.PersistentFlags().Bool(jsonFlag, false, "print results and errors as JSON")
	root.AddCommand(newDevCommand(options), newInitCommand(), newTopologyCommand(), newTokenCommand(), newNodeCommand(application, options), newStatusCommand(), newFaultCommand())
	root.AddCommand(newTransactionsCommand(), newLocksCommand(options.RecordFlags), newBackupCommand(), newRestoreCommand(), newPruneCommand(), newVersionCommand(application.Version))
	root.AddCommand(newRecordsCommand(), newRecoverCommand(), newFreeCommand(), newCheckArchiveCommand())
	root.AddCommand(newExportReplicasCommand(), newExportGapsCommand(), newDiscardCommand())
	root.AddCommand(newAuditCommand())
	root.AddCommand(newBootstrapCommand())
	root.Version = describeBuild(application.Version).String()
	root.SetVersionTemplate("{{.Name}} {{.Version}}\n")
	return root
}

// Execute runs root, prints any error to stderr and returns the process's exit code. A flag that is
// not given takes its value from the environment: --data-dir from FENCETX_DATA_DIR. The command's
// context ends at the first SIGINT or SIGTERM; a later SIGINT kills the process.
func Execute(root *cobra.Command) int {
	ctx, stop := newSignalContext()
	defer stop()
	hasStarted := false
	prepareCommands(root, &hasStarted)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if !hasStarted {
		err = WithExitCode(fmt.Errorf("%w\nRun '%s --help' for usage", err, command.CommandPath()), ExitUsage)
	}
	printed := make(chan struct{})
	go func() {
		defer close(printed)
		printError(command, err)
	}()
	select {
	case <-printed:
	case <-time.After(errorOutputTimeout):
	}
	return GetExitCode(err)
}

// prepareCommands makes command and its descendants read the environment, and set hasStarted once
// cobra has accepted their arguments and flags.
func prepareCommands(command *cobra.Command, hasStarted *bool) {
	validateArguments, run := command.Args, command.RunE
	if run != nil {
		// Args is the only hook between flag parsing and the check for required flags that does not
		// replace a hook of the application.
		command.Args = func(command *cobra.Command, arguments []string) error {
			if err := applyEnvironment(command.Flags()); err != nil {
				return err
			}
			if err := checkPaths(command, arguments); err != nil || validateArguments == nil {
				return err
			}
			return validateArguments(command, arguments)
		}
		command.RunE = func(command *cobra.Command, arguments []string) error {
			*hasStarted = true
			auth.SetUserAgent(command.CommandPath())
			return run(command, arguments)
		}
	}
	for _, child := range command.Commands() {
		prepareCommands(child, hasStarted)
	}
}

func applyEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		name := environmentPrefix + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := os.Getenv(name); value != "" && !flag.Changed && !cliflag.IsEnvironmentIgnored(flag) {
			if setErr := errors.Join(flags.Set(flag.Name, value), flags.SetAnnotation(flag.Name, environmentAnnotation, []string{name})); setErr != nil {
				err = errors.Join(err, fmt.Errorf("environment variable %s: %w", name, setErr))
			}
		}
	})
	return err
}

// environmentAnnotation marks a flag whose value is from the environment.
const environmentAnnotation = "environment"

func isOnCommandLine(flag *pflag.Flag) bool {
	return flag.Changed && flag.Annotations[environmentAnnotation] == nil
}
