package cli

import (
	"cmp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit",
		Short: "Show who ran each operator command, and each refusal of a known token",
		Long:  "Show the newest entries of the audit logs of all nodes, oldest first. It needs no quorum.",
		Args:  cobra.NoArgs,
	}
	remote, request := AddRemoteFlags(command, tokenTimeout), &adminv1.ReadAuditLogRequest{}
	var since longDuration
	command.Flags().Var(&since, "since", "show only entries up to this old, such as 1h or 7d (default: all)")
	command.Flags().StringVar(&request.Token, "name", "", "show only the entries of the token with this name")
	command.Flags().StringVar(&request.Kind, "kind", "", "show only the entries of this kind: command, read or refusal")
	command.Flags().Uint32Var(&request.Limit, "limit", 1000, "maximum number of entries")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, cancel := remote.NewContext(command)
		defer cancel()
		if command.Flags().Changed("since") {
			request.Since = durationpb.New(time.Duration(since))
		}
		response, err := remote.newAdminClient().ReadAuditLog(ctx, request)
		if err != nil {
			return err
		}
		if coverage := response.Coverage; coverage.GetUnreachableCount() > 0 {
			command.PrintErrf("Warning: %d nodes did not answer (%s). Only the copies of their entries are shown.\n",
				coverage.UnreachableCount, strings.Join(coverage.UnreachableNodes, ", "))
		}
		if response.Coverage.GetIsTruncated() {
			command.PrintErrln("Warning: older entries are omitted. Raise --limit, or select fewer with --name or --kind.")
		}
		return PrintResult(command, response, formatAuditEntries(response.Entries))
	}
	return command
}

func formatAuditEntries(entries []*adminv1.AuditEntry) string {
	rows := [][]any{{"TIME", "TOKEN", "KIND", "ACTION", "COUNT", "NODE", "ADDRESS", "CLIENT", "DETAIL"}}
	for _, entry := range entries {
		rows = append(rows, []any{entry.Time.AsTime().Format(time.RFC3339), quoteControls(entry.Token), entry.Kind, quoteControls(entry.Action),
			entry.Count, entry.Node, quoteControls(entry.Address), quoteControls(entry.UserAgent), quoteControls(entry.Detail)})
	}
	return formatTable(rows)
}

// quoteControls keeps a client's text from forging a row, or from controlling the terminal.
func quoteControls(text string) string {
	if strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsPrint(character) }) {
		return strconv.Quote(text)
	}
	return cmp.Or(text, "-")
}
