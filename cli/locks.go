package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// RecordFlag is a flag of the `locks` command that names records in the application's own terms.
type RecordFlag struct {
	Name, Usage string
	// Parse returns the key that value names. isPrefix selects every name that starts with key.Name.
	Parse func(value string) (key fencetx.Key, isPrefix bool, err error)
}

func newLocksCommand(recordFlags []RecordFlag) *cobra.Command {
	command := &cobra.Command{
		Use:   "locks [[SITE] NAME]",
		Short: "Show who holds and who waits for a record",
		Long:  "Show who holds and who waits for the record NAME at SITE, or for a global record without SITE. It takes no lock and needs no quorum.",
		Args:  cobra.MaximumNArgs(2),
	}
	remote := AddRemoteFlags(command, adminTimeout)
	command.Flags().Bool("prefix", false, "show every locked record whose name starts with NAME, which may be empty")
	command.Flags().String("affinity", "", "the affinity of the record NAME")
	for _, flag := range recordFlags {
		command.Flags().String(flag.Name, "", flag.Usage)
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request, err := buildLocksRequest(command, arguments, recordFlags)
		if err != nil {
			return WithExitCode(err, ExitUsage)
		}
		ctx, cancel := remote.NewContext(command)
		defer cancel()
		response, err := remote.newAdminClient().GetLocks(ctx, request)
		if err != nil {
			return err
		}
		if len(response.Shards) == 0 {
			return WithExitCode(fmt.Errorf("no leader of %s answered, so its locks are unknown", formatShards(response.LeaderlessShards)), ExitUnreachable)
		}
		return PrintResult(command, response, formatRecords(request, response))
	}
	return command
}

func buildLocksRequest(command *cobra.Command, arguments []string, recordFlags []RecordFlag) (*adminv1.GetLocksRequest, error) {
	var requests []*adminv1.GetLocksRequest
	if len(arguments) > 0 {
		key := &adminv1.RecordKey{Site: strings.Join(arguments[:len(arguments)-1], ""), Name: arguments[len(arguments)-1]}
		key.Affinity = command.Flag("affinity").Value.String()
		requests = append(requests, &adminv1.GetLocksRequest{Key: key})
	}
	for _, flag := range recordFlags {
		if given := command.Flag(flag.Name); given.Changed {
			key, isPrefix, err := flag.Parse(given.Value.String())
			if err != nil {
				return nil, err
			}
			requests = append(requests, &adminv1.GetLocksRequest{Key: &adminv1.RecordKey{Site: key.Site, Name: key.Name, Affinity: key.Affinity}, IsPrefix: isPrefix})
		}
	}
	if len(requests) != 1 {
		return nil, errors.New("locks needs exactly one record, as arguments or as a flag; see --help")
	}
	isPrefix, err := command.Flags().GetBool("prefix")
	requests[0].IsPrefix = requests[0].IsPrefix || isPrefix
	return requests[0], err
}

func formatShards(names []string) string {
	if len(names) > 1 {
		return fmt.Sprintf("%s and %d more shards", names[0], len(names)-1)
	}
	return strings.Join(names, "")
}

func formatKey(key *adminv1.RecordKey) string {
	name := key.GetName()
	if key.GetAffinity() != "" {
		name += " with affinity " + key.Affinity
	}
	switch {
	case key.GetIsSystem():
		return name + " (system)"
	case key.GetSite() == "":
		return name + " (global)"
	default:
		return name + " at " + key.Site
	}
}

func formatChange(lock *adminv1.Lock) string {
	var changes []string
	if lock.Value != "" {
		changes = append(changes, "set to "+lock.Value)
	}
	if lock.Delta != 0 {
		changes = append(changes, fmt.Sprintf("add %+d", lock.Delta))
	}
	return strings.Join(changes, ", ")
}

func formatRecords(request *adminv1.GetLocksRequest, response *adminv1.GetLocksResponse) string {
	var sections []string
	for _, record := range response.Records {
		sections = append(sections, formatRecord(record))
	}
	text := strings.Join(sections, "\n")
	if len(sections) == 0 && request.IsPrefix {
		text = fmt.Sprintf("No record that starts with %s is locked.\n", formatKey(request.Key))
	} else if len(sections) == 0 {
		text = fmt.Sprintf("Record %s is not locked. Its committed value is %s.\n", formatKey(request.Key), cmp.Or(response.CommittedValue, "unknown"))
	}
	if len(response.LeaderlessShards) > 0 {
		text += fmt.Sprintf("Incomplete: no leader of %s answered.\n", formatShards(response.LeaderlessShards))
	}
	// A follower that did not answer has no locks to show.
	return text + formatCoverage(&adminv1.Coverage{IsTruncated: response.Coverage.GetIsTruncated()})
}

func formatRecord(record *adminv1.LockedRecord) string {
	summary := [][]any{
		{"Record", formatKey(record.Key)}, {"Shard", record.Shard + " on " + record.Node}, {"Committed value", record.Value},
		{"Transactions", fmt.Sprintf("%d holding, %d waiting", record.HolderCount, record.WaiterCount)},
	}
	rows := [][]any{{"ROLE", "TRANSACTION", "ACTIVITY", "MODE", "CHANGE", "STATE", "AGE", "ENDS"}}
	var note string
	for _, lock := range record.Locks {
		holder := lock.GetHolder()
		role, end := "holds", "release "+formatDeadline(holder.GetReleaseIn())
		switch {
		case lock.IsWaiting:
			role, end = "waits", "timeout "+formatDeadline(lock.TimeoutIn)
		case holder.GetState() == "in-doubt":
			end, note = "with its outcome", fmt.Sprintf("Transaction %s is in doubt until a majority of %s is reachable.\n", holder.TransactionId, holder.Coordinator)
		case holder.GetState() == "prepared" || holder.GetReleaseIn() == nil:
			end = "with its outcome"
		case holder.IsInteractive && note == "":
			note = fmt.Sprintf("Transaction %s keeps its locks while its client renews it; `transactions abort %[1]s` ends it.\n", holder.TransactionId)
		}
		rows = append(rows, []any{role, holder.GetTransactionId(), lock.Owner, lock.Mode, cmp.Or(formatChange(lock), "-"),
			formatKind(holder.GetIsInteractive()) + ", " + holder.GetState(), formatDuration(holder.GetAge()), end})
	}
	return formatTable(summary) + "\n" + formatTable(rows) + note
}
