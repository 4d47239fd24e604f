package freightcli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/freight/freightv1"
)

type bookFlags struct {
	id, payment   singleValue
	slots, berths []string
	skipLocked    bool
}

// singleValue is a pflag.Value that refuses to be empty or repeated, because either would drop a value.
type singleValue string

func (v *singleValue) String() string { return string(*v) }

func (v *singleValue) Type() string { return "string" }

func (v *singleValue) Set(text string) error {
	switch {
	case *v != "":
		return errors.New("the flag is repeated")
	case strings.TrimSpace(text) == "":
		return errors.New("the value is empty")
	}
	*v = singleValue(text)
	return nil
}

// choiceEndPattern matches a window and the comma after it. Its group has the backslashes that escape the comma.
var choiceEndPattern = regexp.MustCompile(`:\s*[+-]?\d+\s*(\\*),`)

// splitChoices splits the value of --berth at each comma that ends a complete SITE:BERTH:WINDOW.
func splitChoices(text string) (choices []string) {
	current, start := "", 0
	for _, match := range choiceEndPattern.FindAllStringSubmatchIndex(text, -1) {
		escapeIndex, commaIndex := match[2], match[3]
		current += text[start:commaIndex]
		start = commaIndex + 1
		if escapeIndex < commaIndex || strings.Count(current, ":") < 2 {
			current = strings.TrimSuffix(current, `\`) + ","
			continue
		}
		choices, current = append(choices, current), ""
	}
	return append(choices, current+text[start:])
}

func newBookCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "book [FILE]",
		Short: "Book slots and berth windows and debit an account",
		Long: `Book slots and berth windows and debit an account: all of them or none.

FILE ("-" for standard input) has the JSON request of the Book method. Flags add to it, and --id replaces its ID.
An ID may contain colons and commas. In --berth, write a comma that follows a colon and a number in an ID as \,.
A rejection exits with code 6. After exit code 5, repeat the command with the same --id.`,
		Example: `  fencetx book --id bk-1 --slot site-02:V1:2 --berth site-02:B1:480,site-03:B7:480 --payment site-01:C9:125000
  fencetx book booking.json`,
		Args: cobra.MaximumNArgs(1),
	}
	remote := cli.AddRemoteFlags(command, requestTimeout)
	var flags bookFlags
	command.Flags().Var(&flags.id, "id", "booking `ID`, which takes effect at most once (default: random)")
	command.Flags().StringArrayVar(&flags.slots, "slot", nil, "reserve `SITE:VOYAGE:COUNT`; repeatable")
	command.Flags().StringArrayVar(&flags.berths, "berth", nil, "take the first free window of `SITE:BERTH:WINDOW[,...]`; repeatable")
	command.Flags().Var(&flags.payment, "payment", "debit `SITE:ACCOUNT:AMOUNT`")
	command.Flags().BoolVar(&flags.skipLocked, "skip-locked", false, "treat a window under a hold as taken, not as a conflict")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request := &freightv1.BookRequest{Booking: &freightv1.Booking{}}
		if len(arguments) == 1 {
			if err := readRequest(command, arguments[0], request); err != nil {
				return err
			}
			if request.Booking == nil {
				return newUsageError(`%s has no field "booking"`, arguments[0])
			}
		}
		if err := flags.applyTo(request.Booking); err != nil {
			return err
		}
		return sendBooking(command, remote, request.Booking)
	}
	return command
}

func (f *bookFlags) applyTo(booking *freightv1.Booking) error {
	if f.id != "" {
		booking.Id = string(f.id)
	} else if booking.Id == "" {
		booking.Id = "bk-" + rand.Text()
	}
	booking.SkipLocked = booking.SkipLocked || f.skipLocked
	for _, value := range f.slots {
		site, voyage, count, err := parseEntry("slot", value)
		if err != nil {
			return err
		}
		booking.Slots = append(booking.Slots, &freightv1.SlotRequest{Site: site, Voyage: voyage, Count: count})
	}
	for _, choices := range f.berths {
		request := &freightv1.BerthRequest{}
		for _, value := range splitChoices(choices) {
			site, berth, window, err := parseEntry("berth", value)
			if err != nil {
				return err
			}
			request.Choices = append(request.Choices, &freightv1.BerthWindow{Site: site, Berth: berth, Window: window})
		}
		booking.Berths = append(booking.Berths, request)
	}
	if f.payment != "" {
		if booking.Payment != nil {
			return newUsageError("--payment would replace the payment of the file; a booking has at most one")
		}
		site, account, amount, err := parseEntry("payment", string(f.payment))
		if err != nil {
			return err
		}
		booking.Payment = &freightv1.Payment{Site: site, Account: account, Amount: amount}
	}
	return nil
}

// sendBooking calls Book and prints the response.
func sendBooking(command *cobra.Command, remote *cli.Remote, booking *freightv1.Booking) error {
	response, err := callService(command, remote, freightv1.FreightServiceClient.Book, &freightv1.BookRequest{Booking: booking}, true)
	if errors.Is(err, fencetx.ErrOutcomeUnknown) {
		return fmt.Errorf("%w; repeat the command with --id %q to resolve it", err, booking.Id)
	} else if err != nil {
		return err
	}
	if err := cli.PrintResult(command, response, formatStatus(booking.Id, response.Status, response.Berths)); err != nil {
		return err
	}
	if response.Status == freightv1.BookingStatus_BOOKING_STATUS_REJECTED {
		return cli.WithExitCode(errors.New(response.Reason), cli.ExitRejected)
	}
	return nil
}

func newGetBookingCommand() *cobra.Command {
	command := &cobra.Command{Use: "get-booking BOOKING_ID", Short: "Show a booking's status and berth windows", Args: cobra.ExactArgs(1)}
	remote := cli.AddRemoteFlags(command, requestTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request := &freightv1.GetBookingRequest{BookingId: arguments[0]}
		response, err := callService(command, remote, freightv1.FreightServiceClient.GetBooking, request, false)
		if err != nil {
			return err
		}
		return cli.PrintResult(command, response, formatStatus(request.BookingId, response.Status, response.Berths))
	}
	return command
}

func newCancelCommand() *cobra.Command {
	command := &cobra.Command{Use: "cancel BOOKING_ID", Short: "Return a booking's slots, berth windows and money", Args: cobra.ExactArgs(1)}
	remote := cli.AddRemoteFlags(command, requestTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request := &freightv1.CancelRequest{BookingId: arguments[0]}
		response, err := callService(command, remote, freightv1.FreightServiceClient.Cancel, request, true)
		if err != nil {
			return err
		}
		return cli.PrintResult(command, response, formatStatus(request.BookingId, response.Status, nil))
	}
	return command
}
