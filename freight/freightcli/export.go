package freightcli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"path/filepath"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/inventory"
	"github.com/spf13/cobra"
)

// progressPeriod is the number of records between two progress reports.
const progressPeriod = 1000

// exportReport is the JSON result of export.
type exportReport struct {
	Timestamp      fencetx.Timestamp `json:"timestamp,string"`
	InventoryCount int64             `json:"inventoryCount"`
	BookingCount   int64             `json:"bookingCount"`
	// UnpreservedIDCount is the number of inventory IDs that load would change.
	UnpreservedIDCount int `json:"unpreservedIdCount,omitempty"`
}

// exporter has the flags and the result of one export.
type exporter struct {
	command                             *cobra.Command
	inventoryPath, bookingsPath, format string
	report                              exportReport
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export [--inventory FILE] [--bookings FILE]",
		Short: "Write the inventory and the bookings of one consistent state to CSV or JSON Lines",
		Long: `Write the inventory, the bookings or both, from one consistent state, while bookings go on.

A FILE that ends in .csv gets CSV, and any other JSON Lines; "-" is standard output. load reads the
inventory file, whose quantities are what the bookings have left. Only backup and restore move the
bookings, their windows and the used IDs to another cluster.

In CSV, an ID that does not start
with a letter gets an apostrophe in front, so that a spreadsheet keeps it as text; load removes it.`,
		Args: cobra.NoArgs,
	}
	e := &exporter{command: command}
	command.Flags().StringVar(&e.inventoryPath, "inventory", "", "`file` for the voyages, berths and accounts")
	command.Flags().StringVar(&e.bookingsPath, "bookings", "", "`file` for the committed and cancelled bookings")
	command.Flags().StringVar(&e.format, "format", "", "csv or jsonl, whatever the file names")
	remote := cli.AddRemoteFlags(command, 0)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := e.checkFlags(); err != nil {
			return err
		}
		ctx, cancel := remote.NewContext(command)
		defer cancel()
		cluster, err := remote.Dial(ctx)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, cluster.Close()) }()
		export := func() error { return e.exportSnapshot(ctx, freight.NewClient(cluster)) }
		isStreamed := e.inventoryPath == "-" || e.bookingsPath == "-"
		if isStreamed {
			// Standard output cannot be rewound for another attempt.
			err = export()
		} else {
			err = cli.RetryLostSnapshot(command, export)
		}
		if count := e.report.UnpreservedIDCount; err == nil && count > 0 {
			command.PrintErrf("warning: %d inventory IDs start or end with white space, which load does not preserve\n", count)
		}
		if err != nil || isStreamed {
			return err
		}
		return cli.PrintResult(command, e.report,
			fmt.Sprintf("exported %d inventory records and %d bookings at timestamp %d", e.report.InventoryCount, e.report.BookingCount, e.report.Timestamp))
	}
	return command
}

func (e *exporter) checkFlags() error {
	switch {
	case e.inventoryPath == "" && e.bookingsPath == "":
		return newUsageError("export needs --inventory FILE, --bookings FILE or both")
	case filepath.Clean(e.inventoryPath) == filepath.Clean(e.bookingsPath):
		return newUsageError("--inventory and --bookings are both %q", e.inventoryPath)
	case e.format != "" && e.format != "csv" && e.format != "jsonl":
		return newUsageError("--format %q is not csv or jsonl", e.format)
	}
	inventoryPrefixes := []string{"kind,site,id,quantity\n", `{"kind":"voyage","site":`, `{"kind":"berth","site":`, `{"kind":"account","site":`}
	return cmp.Or(checkOutputKind(e.inventoryPath, "an inventory export", inventoryPrefixes...),
		checkOutputKind(e.bookingsPath, "a bookings export", "booking_id,status,kind,", `{"booking":{"id":`))
}

func checkOutputKind(path, kind string, prefixes ...string) error {
	if path == "-" {
		return nil
	}
	return cli.CheckFileKind(path, kind, prefixes...)
}

func (e *exporter) isCSV(path string) bool {
	return e.format == "csv" || e.format == "" && strings.EqualFold(filepath.Ext(path), ".csv")
}

// exportSnapshot replaces neither file before both have their content.
func (e *exporter) exportSnapshot(ctx context.Context, client *freight.Client) error {
	paths := slices.DeleteFunc([]string{e.inventoryPath, e.bookingsPath}, func(path string) bool { return path == "" || path == "-" })
	return cli.WriteSnapshotFiles(ctx, paths, func(files []io.Writer) error {
		standardOutput := bufio.NewWriter(e.command.OutOrStdout())
		outputs := map[string]io.Writer{"-": standardOutput}
		for index, path := range paths {
			outputs[path] = files[index]
		}
		snapshot, err := client.OpenSnapshot(ctx)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		e.report = exportReport{Timestamp: snapshot.GetTimestamp()}
		if e.inventoryPath != "" {
			err = e.writeInventory(outputs[e.inventoryPath], snapshot.IterateInventory(ctx))
		}
		if e.bookingsPath != "" && err == nil {
			err = e.writeBookings(outputs[e.bookingsPath], snapshot.IterateBookings(ctx))
		}
		if err != nil {
			return err
		}
		return standardOutput.Flush()
	})
}

func (e *exporter) writeInventory(output io.Writer, items iter.Seq2[freight.Item, error]) error {
	write := inventory.WriteJSONLines
	if e.isCSV(e.inventoryPath) {
		write = inventory.WriteCSV
	}
	return write(output, func(yield func(freight.Item, error) bool) {
		for item, err := range countRecords(e.command, "inventory", &e.report.InventoryCount, items) {
			if !inventory.IsPreserved(item.ID) {
				e.report.UnpreservedIDCount++
			}
			if !yield(item, err) {
				return
			}
		}
	})
}

func (e *exporter) writeBookings(output io.Writer, bookings iter.Seq2[freight.StoredBooking, error]) error {
	write := writeBookingsJSONLines
	if e.isCSV(e.bookingsPath) {
		write = writeBookingsCSV
	}
	return write(output, countRecords(e.command, "bookings", &e.report.BookingCount, bookings))
}

// countRecords yields records, and counts them in count and in the progress display.
func countRecords[T any](command *cobra.Command, phase string, count *int64, records iter.Seq2[T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		progress := cli.NewProgress(command)
		defer progress.Clear()
		for record, err := range records {
			if *count++; *count%progressPeriod == 0 {
				progress.ReportRecords(phase, *count, -1)
			}
			if !yield(record, err) {
				return
			}
		}
	}
}
