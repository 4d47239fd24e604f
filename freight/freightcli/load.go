package freightcli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/inventory"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
)

const (
	loadTimeout      = 10 * time.Minute
	quoteBatchSize   = 1000
	quoteConcurrency = 16
)

// loadReport is the JSON result of load.
type loadReport struct {
	RecordCount   int `json:"recordCount"`
	CreatedCount  int `json:"createdCount"`
	ExistingCount int `json:"existingCount"`
	// DifferingCount is the number of records whose stored quantity is not that of the file.
	DifferingCount int `json:"differingCount,omitempty"`
}

func newLoadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "load FILE",
		Short: "Create voyages, berths and accounts from a CSV or JSON Lines file",
		Long: `Create voyages, berths and accounts from a CSV or JSON Lines file ("-" for standard input).

The fields are kind (voyage, berth or account), site, id and quantity. A berth needs no quantity.
A file with an error loads nothing. An existing record keeps its quantity, so a load can be repeated.`,
		Args: cobra.ExactArgs(1),
	}
	remote := cli.AddRemoteFlags(command, loadTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		input, err := openInput(command, arguments[0])
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, input.Close()) }()
		ctx, cancel := remote.NewContext(command)
		defer cancel()
		cluster, err := remote.Dial(ctx)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, cluster.Close()) }()

		// A progress bar's errors are those of stderr, which must not fail a load.
		bar := cli.NewProgressBar(command, -1, "reading", progressbar.OptionShowBytes(true))
		items, err := inventory.Read(io.TeeReader(input, bar), cluster.GetSites())
		_ = bar.Finish()
		if unknown, isUnknown := errors.AsType[*inventory.UnknownSiteError](err); isUnknown {
			if _, refusal := cluster.Locate(fencetx.Key{Site: unknown.Site}); errors.Is(refusal, fencetx.ErrUnavailable) {
				return refusal
			}
		}
		if err != nil {
			return newUsageError("%s: %w; nothing was loaded", arguments[0], err)
		}
		if index := slices.IndexFunc(items, hasUnprintableID); index >= 0 {
			command.PrintErrf("warning: id %q is the first with a non-printing character; a request must include that character\n", items[index].ID)
		}
		progress, loadedCount := cli.NewProgress(command), int64(0)
		createdCount, err := freight.NewClient(cluster).Load(ctx, items, func(itemCount int) {
			loadedCount += int64(itemCount)
			progress.ReportRecords("loading", loadedCount, int64(len(items)))
		})
		progress.Clear()
		if err != nil {
			return fmt.Errorf("%w; at least %d of %d records were created, and a repeat creates the others", err, createdCount, len(items))
		}
		report := loadReport{RecordCount: len(items), CreatedCount: createdCount, ExistingCount: len(items) - createdCount}
		if report.ExistingCount > 0 {
			stored, err := readQuantities(ctx, freight.NewClient(cluster), items)
			if err != nil {
				return fmt.Errorf("all records exist, but their quantities could not be compared with the file: %w", err)
			}
			report.DifferingCount = reportDifferences(command, items, stored)
		}
		return cli.PrintResult(command, report,
			fmt.Sprintf("loaded %d records: %d created, %d already existed", report.RecordCount, report.CreatedCount, report.ExistingCount))
	}
	return command
}

// readQuantities returns the stored quantity of each item. A berth has none, and gets that of its item.
func readQuantities(ctx context.Context, client *freight.Client, items []freight.Item) ([]int64, error) {
	quantities := make([]int64, len(items))
	quotes, ctx := errgroup.WithContext(ctx)
	quotes.SetLimit(quoteConcurrency)
	for start := 0; start < len(items); start += quoteBatchSize {
		var query freight.Query
		var voyageIndexes, accountIndexes []int
		for index := start; index < min(start+quoteBatchSize, len(items)); index++ {
			switch item := items[index]; item.Kind {
			case freight.KindVoyage:
				query.Voyages = append(query.Voyages, freight.Record{Site: item.Site, ID: item.ID})
				voyageIndexes = append(voyageIndexes, index)
			case freight.KindAccount:
				query.Accounts = append(query.Accounts, freight.Record{Site: item.Site, ID: item.ID})
				accountIndexes = append(accountIndexes, index)
			default:
				quantities[index] = item.Quantity
			}
		}
		indexes := slices.Concat(voyageIndexes, accountIndexes)
		quotes.Go(func() error {
			quote, err := client.Quote(ctx, query)
			for position, quantity := range slices.Concat(quote.Voyages, quote.Accounts) {
				quantities[indexes[position]] = quantity
			}
			return err
		})
	}
	return quantities, quotes.Wait()
}

func reportDifferences(command *cobra.Command, items []freight.Item, stored []int64) (differingCount int) {
	var example string
	for index, item := range items {
		if stored[index] == item.Quantity {
			continue
		}
		if differingCount == 0 {
			example = fmt.Sprintf("%s %q at %s has %d, and the file %d", item.Kind, item.ID, item.Site, stored[index], item.Quantity)
		}
		differingCount++
	}
	if differingCount > 0 {
		command.PrintErrf("warning: the stored quantity differs from the file's in %d of %d records, and was kept; %s\n",
			differingCount, len(items), example)
	}
	return differingCount
}

// hasUnprintableID detects a character that a copy from a document leaves unseen, such as a no-break space.
func hasUnprintableID(item freight.Item) bool {
	return strings.ContainsFunc(item.ID, func(character rune) bool { return !unicode.IsPrint(character) })
}
