package freightcli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightv1"
)

func newAmendCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "amend [FILE]",
		Short: "Replace the content of a booking",
		Long: `Replace the whole content of a booking: slots, berths, a payment or metadata that are omitted are returned or removed.

FILE ("-" for standard input) has the JSON request of the Amend method. Flags add to it, as for book.
A rejection changes nothing and exits with code 6. After exit code 5, repeat the command with the same --amendment-id.`,
		Example: "  fencetx amend --amendment-id am-1 --id bk-1 --slot site-02:V2:3 --payment site-01:C9:150000",
		Args:    cobra.MaximumNArgs(1),
	}
	remote := cli.AddRemoteFlags(command, requestTimeout)
	flags := addBookFlags(command, "`ID` of the booking")
	var idFlag singleValue
	command.Flags().Var(&idFlag, "amendment-id", "amendment `ID`, which takes effect at most once (default: random)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request := &freightv1.AmendRequest{Booking: &freightv1.Booking{}}
		if err := flags.fillRequest(command, arguments, request); err != nil {
			return err
		}
		amendmentID := selectID(&request.AmendmentId, idFlag, "am-")
		response, err := callService(command, remote, freightv1.FreightServiceClient.Amend, request, true)
		if err != nil {
			return addRepeatAdvice(err, "amendment-id", amendmentID)
		}
		if response.Status == freightv1.BookingStatus_BOOKING_STATUS_REJECTED {
			return printAnswer(command, response, fmt.Sprintf("amendment %s: rejected", amendmentID))
		}
		return printAnswer(command, response, formatStatus(request.Booking.Id, response.Status, response.Berths))
	}
	return command
}

func newReserveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reserve [FILE]",
		Short: "Make a booking that expires unless it is confirmed",
		Long: `Make a booking that the cluster cancels unless confirm follows within --expires-in.

FILE ("-" for standard input) has the JSON request of the Reserve method. The other flags and the exit codes are those of book.`,
		Example: "  fencetx reserve --id bk-1 --expires-in 15m --slot site-02:V1:2",
		Args:    cobra.MaximumNArgs(1),
	}
	remote := cli.AddRemoteFlags(command, requestTimeout)
	flags := addBookFlags(command, "booking `ID` (default: random)")
	timeout := command.Flags().Duration("expires-in", 0, "time until the expiry, such as 15m; replaces the file's timeoutMs")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request := &freightv1.ReserveRequest{Booking: &freightv1.Booking{}}
		if err := flags.fillRequest(command, arguments, request); err != nil {
			return err
		}
		if command.Flags().Changed("expires-in") || request.TimeoutMs == 0 {
			if *timeout < time.Millisecond || *timeout > freight.MaxReservationTimeout {
				return newUsageError("--expires-in is %s; expected 1ms to %s", *timeout, freight.MaxReservationTimeout)
			}
			request.TimeoutMs = uint32(timeout.Milliseconds())
		}
		bookingID := selectID(&request.Booking.Id, "", "bk-")
		response, err := callService(command, remote, freightv1.FreightServiceClient.Reserve, request, true)
		if err != nil {
			return addRepeatAdvice(err, "id", bookingID)
		}
		text := formatStatus(bookingID, response.Status, response.Berths) + formatExpiry(response.Status, response.ExpiresAt)
		return printAnswer(command, response, text)
	}
	return command
}

// formatExpiry returns the line with the deadline of a reservation, and nothing for another status.
func formatExpiry(status freightv1.BookingStatus, expiresAt *timestamppb.Timestamp) string {
	if status != freightv1.BookingStatus_BOOKING_STATUS_RESERVED {
		return ""
	}
	return "\n  expires at " + expiresAt.AsTime().Format(time.RFC3339)
}

func newConfirmCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm BOOKING_ID",
		Short: "Make a reservation permanent",
		Long:  "Make a reservation permanent. One that has expired or was cancelled exits with code 6.",
		Args:  cobra.ExactArgs(1),
	}
	remote := cli.AddRemoteFlags(command, requestTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		response, err := callService(command, remote, freightv1.FreightServiceClient.Confirm, &freightv1.ConfirmRequest{BookingId: arguments[0]}, true)
		if err == nil {
			err = cli.PrintResult(command, response, formatStatus(arguments[0], response.Status, nil))
		}
		if err == nil && response.Status != freightv1.BookingStatus_BOOKING_STATUS_COMMITTED {
			return cli.WithExitCode(fmt.Errorf("booking %q ended before its confirmation", arguments[0]), cli.ExitRejected)
		}
		return err
	}
	return command
}
