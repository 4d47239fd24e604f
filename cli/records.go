package cli

import (
	"context"
	"fmt"
	"net/http"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

// recordPage is a response of ReadRange or ReadIndex.
type recordPage interface {
	PageResponse
	GetRecords() []*rpc.Record
}

type recordsFlags struct{ site, affinity, prefix, start, end, index, term string }

func newRecordsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "records",
		Short: "List the records of a range of names, or those with one term of an index",
		Long: "List the records of a range of names, or those with one term of an index. Each page is a snapshot of its own.\n\n" +
			"With --json, each line is one response of the ReadRange or ReadIndex method. --timeout applies to each page.",
		Args: cobra.NoArgs,
	}
	remote, pages := AddRemoteFlags(command, adminTimeout), AddPageFlags(command, fencetx.MaxPageLimit)
	var flags recordsFlags
	command.Flags().StringVar(&flags.site, "site", "", "the site that owns the records (default: the global records)")
	command.Flags().StringVar(&flags.affinity, "affinity", "", "the affinity of the records (default: the records without one)")
	command.Flags().StringVar(&flags.prefix, "prefix", "", "the start of each name")
	command.Flags().StringVar(&flags.start, "start", "", "the first `name` of the range")
	command.Flags().StringVar(&flags.end, "end", "", "the first `name` after the range")
	command.Flags().StringVar(&flags.index, "index", "", "read the index with this `name` in place of a range")
	command.Flags().StringVar(&flags.term, "term", "", "the term to look up in the index")
	command.MarkFlagsRequiredTogether("index", "term")
	for _, rangeFlag := range []string{"affinity", "prefix", "start", "end"} {
		command.MarkFlagsMutuallyExclusive("index", rangeFlag)
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		httpClient := remote.NewHTTPClient()
		defer httpClient.CloseIdleConnections()
		return pages.PrintPages(command, func(limit uint32, cursor string) (_ PageResponse, lines []string, _ error) {
			ctx, cancel := remote.NewContext(command)
			defer cancel()
			page, err := flags.readPage(ctx, httpClient, remote.URL, limit, cursor)
			if err != nil {
				return nil, nil, connecterror.DecodeCall(ctx, err, false)
			}
			for _, record := range page.GetRecords() {
				lines = append(lines, formatListedRecord(record))
			}
			return page, lines, nil
		})
	}
	return command
}

func (f *recordsFlags) readPage(ctx context.Context, httpClient *http.Client, url string, limit uint32, cursor string) (recordPage, error) {
	client := rpc.NewTransactionServiceClient(httpClient, url)
	if f.index != "" {
		response, err := client.ReadIndex(ctx, connect.NewRequest(&rpc.ReadIndexRequest{Index: f.index, Site: f.site, Term: []byte(f.term),
			Limit: limit, Cursor: cursor}))
		if err != nil {
			return nil, err
		}
		return response.Msg, nil
	}
	response, err := client.ReadRange(ctx, connect.NewRequest(&rpc.ReadRangeRequest{Site: f.site, Affinity: f.affinity, Prefix: f.prefix,
		Start: f.start, End: f.end, Limit: limit, Cursor: cursor}))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

func formatListedRecord(record *rpc.Record) string {
	key := fencetx.Key{Name: record.Key.GetName(), Affinity: record.Key.GetAffinity()}
	if counter, isCounter := record.Value.GetKind().(*rpc.Value_Counter); isCounter {
		return fmt.Sprintf("%s = %d", key, counter.Counter)
	}
	return fmt.Sprintf("%s = %q", key, record.Value.GetData())
}
