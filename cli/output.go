package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/txerror"
)

// The exit codes other than 0.
const (
	// ExitFailure is any error that has no code of its own.
	ExitFailure = 1
	// ExitUsage is an invalid flag, argument or request.
	ExitUsage = 2
	// ExitUnreachable means that no node answered, or that the request's shard or coordinator has no leader.
	ExitUnreachable = 3
	// ExitAborted means that the transaction did not commit and may be retried.
	ExitAborted = 4
	// ExitOutcomeUnknown means that the transaction may or may not have committed.
	ExitOutcomeUnknown = 5
	// ExitRejected is for an application's business rejections.
	ExitRejected = 6
)

const jsonFlag = "json"

type exitError struct {
	error
	code int
}

func (e *exitError) Unwrap() error { return e.error }

// WithExitCode returns an error that wraps err and makes Execute return code. It returns nil for nil.
func WithExitCode(err error, code int) error {
	if err == nil {
		return nil
	}
	return &exitError{error: err, code: code}
}

// GetExitCode returns the code that WithExitCode gave err, or else the one for its fencetx error code.
func GetExitCode(err error) int {
	if err == nil {
		return 0
	}
	if explicit, ok := errors.AsType[*exitError](err); ok {
		return explicit.code
	}
	switch txerror.Convert(err).Code {
	case txerror.InvalidArgument:
		return ExitUsage
	case txerror.Unavailable:
		return ExitUnreachable
	case txerror.Conflict, txerror.Expired, txerror.Aborted, txerror.Overloaded:
		return ExitAborted
	case txerror.OutcomeUnknown:
		return ExitOutcomeUnknown
	default:
		return ExitFailure
	}
}

// IsJSON reports whether command was given --json.
func IsJSON(command *cobra.Command) bool {
	isJSON, err := command.Flags().GetBool(jsonFlag)
	return err == nil && isJSON
}

// PrintResult writes text and a line end to stdout or, with --json, value on one line. A proto.Message
// has the field names of the HTTP API.
func PrintResult(command *cobra.Command, value any, text string) error {
	if !IsJSON(command) {
		_, err := fmt.Fprintln(command.OutOrStdout(), strings.TrimSuffix(text, "\n"))
		return err
	}
	if message, ok := value.(proto.Message); ok {
		encoded, err := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(message)
		if err != nil {
			return err
		}
		value = json.RawMessage(encoded)
	}
	return writeJSON(command.OutOrStdout(), value)
}

func writeJSON(writer io.Writer, value any) error {
	encoder := json.NewEncoder(writer)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// renameExecutable puts the name of command's binary in each command that advice quotes. A node does not know that name.
func renameExecutable(command *cobra.Command, advice string) string {
	return strings.ReplaceAll(advice, "`fencetx ", "`"+command.Root().Name()+" ")
}

func printError(command *cobra.Command, err error) {
	message := renameExecutable(command, err.Error())
	if !IsJSON(command) {
		command.PrintErrf("%s: %s\n", command.Root().Name(), message)
		return
	}
	details := map[string]any{"message": message, "exitCode": GetExitCode(err)}
	if typed, ok := errors.AsType[*txerror.Error](err); ok {
		details["code"], details["retryClass"] = typed.Code.String(), typed.GetRetryClass().String()
		if typed.Reason != "" {
			details["reason"] = typed.Reason
		}
	}
	_ = writeJSON(command.ErrOrStderr(), map[string]any{"error": details}) // A failure of stderr cannot be reported.
}
