package cli

import (
	"errors"
	"fmt"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/galloway-freight/fencetx/internal/durablefile"
)

// pathOperandPattern matches the usage line of a command whose arguments are paths.
var pathOperandPattern = regexp.MustCompile(`\b(FILE|DIRECTORY|TOPOLOGY|HISTORY)\b`)

// checkPaths refuses a URL in each argument and flag that the help of command presents as a file or a directory.
func checkPaths(command *cobra.Command, arguments []string) (err error) {
	if pathOperandPattern.MatchString(command.Use) {
		for _, argument := range arguments {
			err = errors.Join(err, durablefile.CheckLocalPath(argument))
		}
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		if valueName, _ := pflag.UnquoteUsage(flag); valueName != "file" && valueName != "directory" {
			return
		}
		if pathErr := durablefile.CheckLocalPath(flag.Value.String()); pathErr != nil {
			err = errors.Join(err, fmt.Errorf("--%s: %w", flag.Name, pathErr))
		}
	})
	return err
}
