// Package freightcli has the freight commands of the fencetx binary, and the sample data of `dev`.
//
// Invariant: with --json, a command that calls FreightService prints that service's response unchanged.
// The caller adds the commands to the root command of [cli.NewCommand].
package freightcli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/freight/freightservice"
	"github.com/galloway-freight/fencetx/freight/freightv1"
)

const requestTimeout = 15 * time.Second

// statusPrefix starts the name of a booking status in the API.
const statusPrefix = "BOOKING_STATUS_"

// NewCommands returns the freight commands.
func NewCommands() []*cobra.Command {
	return []*cobra.Command{newLoadCommand(), newBookCommand(), newAmendCommand(), newReserveCommand(), newConfirmCommand(),
		newGetBookingCommand(), newCancelCommand(), newQuoteCommand(), newListBookingsCommand(), newListVoyagesCommand(), newFreeWindowsCommand(),
		newChangesCommand(), newExportCommand(), newArchiveCommand()}
}

// serviceMethod is a method expression of freightv1.FreightServiceClient.
type serviceMethod[Request, Response any] = func(freightv1.FreightServiceClient, context.Context, *connect.Request[Request]) (*connect.Response[Response], error)

// callService sends one request to the node at remote. If mayCommit, a lost response is an unknown outcome.
func callService[Request, Response any](
	command *cobra.Command, remote *cli.Remote, method serviceMethod[Request, Response], request *Request, mayCommit bool,
) (*Response, error) {
	ctx, cancel := remote.NewContext(command)
	defer cancel()
	httpClient := remote.NewHTTPClient()
	defer httpClient.CloseIdleConnections()
	client := freightv1.NewFreightServiceClient(httpClient, remote.URL)
	response, err := method(client, ctx, connect.NewRequest(request))
	if mayCommit && connect.IsWireError(err) && !errors.Is(connecterror.Decode(err, true), fencetx.ErrOutcomeUnknown) && !remote.IsDirect(ctx) {
		// The error may describe only a proxy's second copy. The repeat has the same ID, and gets only a final error.
		refusal, repeat := err, connect.NewRequest(request)
		repeat.Header().Set(connecterror.HeaderMayRepeat, "true")
		if response, err = method(client, ctx, repeat); err != nil && !connect.IsWireError(err) {
			return nil, fmt.Errorf("%w: a proxy may have sent another copy of the request; one failed with: %v", fencetx.ErrOutcomeUnknown, refusal)
		}
	}
	if err != nil {
		return nil, connecterror.DecodeCall(ctx, err, mayCommit)
	}
	return response.Msg, nil
}

func newUsageError(format string, arguments ...any) error {
	return cli.WithExitCode(fmt.Errorf(format, arguments...), cli.ExitUsage)
}

// openInput opens the file at path, or standard input for "-".
func openInput(command *cobra.Command, path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(command.InOrStdin()), nil
	}
	file, err := os.Open(path)
	return file, cli.WithExitCode(err, cli.ExitUsage)
}

// readRequest decodes the JSON file at path into request. It refuses what the service would.
func readRequest(command *cobra.Command, path string, request proto.Message) error {
	input, err := openInput(command, path)
	if err != nil {
		return err
	}
	text := transform.NewReader(input, unicode.BOMOverride(transform.Nop))
	content, err := io.ReadAll(io.LimitReader(text, freightservice.MaxRequestBytes+1))
	if err = errors.Join(err, input.Close()); err != nil {
		return err
	}
	if len(content) > freightservice.MaxRequestBytes {
		return newUsageError("%s is longer than the maximum of %d bytes", path, freightservice.MaxRequestBytes)
	}
	err = protojson.Unmarshal(content, request)
	if err == nil {
		err = freightservice.CheckRequiredFields(content, request)
	}
	if err != nil {
		return newUsageError("%s: %w", path, err)
	}
	return nil
}

// parseRecord parses SITE:ID. The ID may contain colons.
func parseRecord(flag, value string) (site, id string, err error) {
	site, id, isFound := strings.Cut(value, ":")
	if !isFound {
		return "", "", newUsageError("--%s %q does not have the form SITE:ID", flag, value)
	}
	return strings.TrimSpace(site), strings.TrimSpace(id), nil
}

// parseEntry parses SITE:ID:NUMBER. The ID may contain colons.
func parseEntry(flag, value string) (site, id string, number int64, err error) {
	if end := strings.LastIndex(value, ":"); end > strings.Index(value, ":") {
		if number, err = strconv.ParseInt(strings.TrimSpace(value[end+1:]), 10, 64); err == nil {
			site, id, err = parseRecord(flag, value[:end])
			return site, id, number, err
		}
	}
	return "", "", 0, newUsageError("--%s %q does not have the form SITE:ID:NUMBER, with a 64-bit integer", flag, value)
}

// formatStatus returns the lines that describe a booking.
func formatStatus(bookingID string, status freightv1.BookingStatus, berths []*freightv1.BerthWindow) string {
	text := fmt.Sprintf("booking %s: %s", bookingID, strings.ToLower(strings.TrimPrefix(status.String(), statusPrefix)))
	for _, berth := range berths {
		text += fmt.Sprintf("\n  berth %s window %d at %s", berth.Berth, berth.Window, berth.Site)
	}
	return text
}
