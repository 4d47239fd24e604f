package freightcli

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/freight/freightv1"
)

type bookFlags struct {
	id, payment             singleValue
	slots, berths, metadata []string
	skipLocked, noWait      bool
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
	flags := addBookFlags(command, "booking `ID`, which takes effect at most once (default: random)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request := &freightv1.BookRequest{Booking: &freightv1.Booking{}}
		if err := flags.fillRequest(command, arguments, request); err != nil {
			return err
		}
		return sendBooking(command, remote, request.Booking)
	}
	return command
}

// sendBooking calls Book and prints the response.
func sendBooking(command *cobra.Command, remote *cli.Remote, booking *freightv1.Booking) error {
	bookingID := selectID(&booking.Id, "", "bk-")
	response, err := callService(command, remote, freightv1.FreightServiceClient.Book, &freightv1.BookRequest{Booking: booking}, true)
	if err != nil {
		return addRepeatAdvice(err, "id", bookingID)
	}
	return printAnswer(command, response, formatStatus(bookingID, response.Status, response.Berths))
}

func addBookFlags(command *cobra.Command, idUsage string) *bookFlags {
	flags := &bookFlags{}
	command.Flags().Var(&flags.id, "id", idUsage)
	command.Flags().StringArrayVar(&flags.slots, "slot", nil, "reserve `SITE:VOYAGE:COUNT`; repeatable")
	command.Flags().StringArrayVar(&flags.berths, "berth", nil, "take the first free window of `SITE:BERTH:WINDOW[,...]`; repeatable")
	command.Flags().Var(&flags.payment, "payment", "debit `SITE:ACCOUNT:AMOUNT`")
	command.Flags().StringArrayVar(&flags.metadata, "metadata", nil, "store `KEY=VALUE` with the booking; repeatable")
	command.Flags().BoolVar(&flags.skipLocked, "skip-locked", false, "treat a window under a hold as taken, not as a conflict")
	command.Flags().BoolVar(&flags.noWait, "no-wait", false, "fail as oversubscribed at once if other requests decide whether the stock suffices")
	return flags
}

// bookingRequest is a request of Book, Reserve or Amend.
type bookingRequest interface {
	proto.Message
	GetBooking() *freightv1.Booking
}

// fillRequest reads the file in arguments, if there is one, and adds the flags.
func (f *bookFlags) fillRequest(command *cobra.Command, arguments []string, request bookingRequest) error {
	if len(arguments) == 1 {
		if err := readRequest(command, arguments[0], request); err != nil {
			return err
		}
		if request.GetBooking() == nil {
			return newUsageError(`%s has no field "booking"`, arguments[0])
		}
	}
	return f.applyTo(request.GetBooking())
}

// selectID sets *field to flag or, if both are empty, to a random ID with prefix. It returns the result.
func selectID(field *string, flag singleValue, prefix string) string {
	*field = cmp.Or(string(flag), *field, prefix+rand.Text())
	return *field
}

func (f *bookFlags) applyTo(booking *freightv1.Booking) error {
	booking.Id = cmp.Or(string(f.id), booking.Id)
	for _, entry := range f.metadata {
		key, value, hasValue := strings.Cut(entry, "=")
		if _, exists := booking.Metadata[key]; exists || !hasValue {
			return newUsageError("--metadata %q repeats a key or does not have the form KEY=VALUE", entry)
		}
		if booking.Metadata == nil {
			booking.Metadata = map[string]string{}
		}
		booking.Metadata[key] = value
	}
	booking.SkipLocked, booking.NoWait = booking.SkipLocked || f.skipLocked, booking.NoWait || f.noWait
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

// addRepeatAdvice names the flag with which a repeat resolves an unknown outcome.
func addRepeatAdvice(err error, flag, id string) error {
	if errors.Is(err, fencetx.ErrOutcomeUnknown) {
		return fmt.Errorf("%w; repeat the command with --%s %q to resolve it", err, flag, id)
	}
	return err
}

// bookingResponse is the response to a bookingRequest.
type bookingResponse interface {
	proto.Message
	GetStatus() freightv1.BookingStatus
	GetReason() string
}

// printAnswer prints response or text, and returns the error of a rejection.
func printAnswer(command *cobra.Command, response bookingResponse, text string) error {
	if err := cli.PrintResult(command, response, text); err != nil {
		return err
	}
	if response.GetStatus() == freightv1.BookingStatus_BOOKING_STATUS_REJECTED {
		return cli.WithExitCode(errors.New(response.GetReason()), cli.ExitRejected)
	}
	return nil
}

// formatContent returns the lines that get-booking --content adds.
func formatContent(response *freightv1.GetBookingResponse) string {
	booking := response.GetBooking()
	var text strings.Builder
	for _, slot := range booking.GetSlots() {
		fmt.Fprintf(&text, "\n  voyage %s at %s: %d slots", slot.Voyage, slot.Site, slot.Count)
	}
	if payment := booking.GetPayment(); payment != nil {
		fmt.Fprintf(&text, "\n  account %s at %s: amount %d", payment.Account, payment.Site, payment.Amount)
	}
	for _, key := range slices.Sorted(maps.Keys(booking.GetMetadata())) {
		fmt.Fprintf(&text, "\n  metadata %q: %q", key, booking.Metadata[key])
	}
	return fmt.Sprintf("%s\n  revision %d", &text, response.Revision)
}

func newGetBookingCommand() *cobra.Command {
	command := &cobra.Command{Use: "get-booking BOOKING_ID", Short: "Show a booking's status, berth windows and content", Args: cobra.ExactArgs(1)}
	remote := cli.AddRemoteFlags(command, requestTimeout)
	showsContent := command.Flags().Bool("content", false, "also print the slots, payment, metadata and revision, as --json does")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request := &freightv1.GetBookingRequest{BookingId: arguments[0]}
		response, err := callService(command, remote, freightv1.FreightServiceClient.GetBooking, request, false)
		if err != nil {
			return err
		}
		text := formatStatus(request.BookingId, response.Status, response.Berths) + formatExpiry(response.Status, response.ExpiresAt)
		if response.IsArchived {
			text += ", archived"
		} else if *showsContent {
			text += formatContent(response)
		}
		return cli.PrintResult(command, response, text)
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
