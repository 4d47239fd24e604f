package freightcli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightv1"
)

func newListBookingsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list-bookings",
		Short: "List the bookings of a voyage or of an account",
		Long: `List the bookings of a voyage or of an account.

With --json, each line is one response of the ListBookings method. --timeout applies to each page.`,
		Example: "  fencetx list-bookings --voyage site-02:V1",
		Args:    cobra.NoArgs,
	}
	remote, pages := cli.AddRemoteFlags(command, requestTimeout), cli.AddPageFlags(command, freight.MaxListedBookings)
	voyage := command.Flags().String("voyage", "", "list the bookings with slots on `SITE:VOYAGE`")
	account := command.Flags().String("account", "", "list the bookings that `SITE:ACCOUNT` pays")
	order := command.Flags().String("order", "", "sort by booking ID: ascending or descending (default: any order)")
	statuses := command.Flags().StringSlice("status", nil, "list only these: committed, cancelled, reserved or expired, or several with commas")
	command.MarkFlagsOneRequired("voyage", "account")
	command.MarkFlagsMutuallyExclusive("voyage", "account")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		request := &freightv1.ListBookingsRequest{}
		if command.Flags().Changed("voyage") {
			request.Site, request.Voyage, err = parseRecord("voyage", *voyage)
		} else {
			request.Site, request.Account, err = parseRecord("account", *account)
		}
		if err = cmp.Or(err, parseSelection(request, *order, *statuses)); err != nil {
			return err
		}
		return pages.PrintPages(command, func(limit uint32, cursor string) (cli.PageResponse, []string, error) {
			request.Limit, request.Cursor = limit, cursor
			response, err := callService(command, remote, freightv1.FreightServiceClient.ListBookings, request, false)
			var lines []string
			for _, listed := range response.GetBookings() {
				lines = append(lines, formatStatus(listed.Booking.GetId(), listed.Status, listed.Berths))
			}
			return response, lines, err
		})
	}
	return command
}

func parseSelection(request *freightv1.ListBookingsRequest, orderName string, statusNames []string) error {
	order, isKnown := freightv1.BookingOrder_value["BOOKING_ORDER_"+strings.ToUpper(cmp.Or(orderName, "unspecified"))]
	if !isKnown {
		return cli.WithExitCode(fmt.Errorf("--order %q is neither ascending nor descending", orderName), cli.ExitUsage)
	}
	request.Order = freightv1.BookingOrder(order)
	for _, name := range statusNames {
		status, isKnown := freightv1.BookingStatus_value["BOOKING_STATUS_"+strings.ToUpper(strings.TrimSpace(name))]
		if !isKnown {
			return cli.WithExitCode(fmt.Errorf("--status %q is not committed, cancelled, reserved or expired", name), cli.ExitUsage)
		}
		request.Statuses = append(request.Statuses, freightv1.BookingStatus(status))
	}
	return nil
}

func newListVoyagesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list-voyages --site SITE",
		Short: "List the voyages of a site, with their free slots",
		Long: `List the voyages of a site in the order of their IDs, with their free slots.

With --json, each line is one response of the ListVoyages method. --timeout applies to each page.`,
		Example: "  fencetx list-voyages --site site-02 --prefix V1",
		Args:    cobra.NoArgs,
	}
	remote, pages := cli.AddRemoteFlags(command, requestTimeout), cli.AddPageFlags(command, freight.MaxListedVoyages)
	request := &freightv1.ListVoyagesRequest{}
	command.Flags().StringVar(&request.Site, "site", "", "the site of the voyages")
	command.Flags().StringVar(&request.Prefix, "prefix", "", "the start of each ID")
	cobra.CheckErr(command.MarkFlagRequired("site"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		return pages.PrintPages(command, func(limit uint32, cursor string) (cli.PageResponse, []string, error) {
			request.Limit, request.Cursor = limit, cursor
			response, err := callService(command, remote, freightv1.FreightServiceClient.ListVoyages, request, false)
			var lines []string
			for _, voyage := range response.GetVoyages() {
				lines = append(lines, fmt.Sprintf("voyage %s at %s: %d free slots", voyage.Voyage, voyage.Site, voyage.GetQuantity()))
			}
			return response, lines, err
		})
	}
	return command
}

func newFreeWindowsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "free-windows --berth SITE:BERTH",
		Short:   "Show the first free windows of a berth in a range",
		Example: "  fencetx free-windows --berth site-02:B1 --start 480 --end 500",
		Args:    cobra.NoArgs,
	}
	remote, flags, request := cli.AddRemoteFlags(command, requestTimeout), command.Flags(), &freightv1.FindFreeWindowsRequest{}
	berth := flags.String("berth", "", "the berth, as `SITE:BERTH`")
	flags.Int64Var(&request.StartWindow, "start", 0, "the first `window` of the range")
	flags.Int64Var(&request.EndWindow, "end", 0, "the first `window` after the range (default: none)")
	flags.Uint32Var(&request.Limit, "limit", 100, "show at most this many windows")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		request.Site, request.Berth, err = parseRecord("berth", *berth)
		if err != nil {
			return err
		}
		response, err := callService(command, remote, freightv1.FreightServiceClient.FindFreeWindows, request, false)
		if err != nil {
			return err
		}
		text := fmt.Sprintf("free windows of berth %s at %s: %s", request.Berth, request.Site, formatWindowRuns(response.Windows))
		if response.NextWindow != 0 {
			text += fmt.Sprintf("\ncontinue with --start %d", response.NextWindow)
		}
		return cli.PrintResult(command, response, text)
	}
	return command
}

// formatWindowRuns joins consecutive windows, as in "1-3, 5".
func formatWindowRuns(windows []int64) string {
	var runs []string
	for first, last := 0, 0; last < len(windows); last++ {
		if last+1 < len(windows) && windows[last+1] == windows[last]+1 {
			continue
		}
		run := fmt.Sprint(windows[first])
		if last > first {
			run += fmt.Sprint("-", windows[last])
		}
		runs, first = append(runs, run), last+1
	}
	return cmp.Or(strings.Join(runs, ", "), "none")
}
