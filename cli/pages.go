package cli

import (
	"strings"

	"github.com/spf13/cobra"
)

// PageResponse is one page of a listing. Its cursor is empty after the last.
type PageResponse interface{ GetCursor() string }

// PageFlags holds the flags of a command that prints a listing.
type PageFlags struct {
	limit, maxLimit uint32
	cursor          string
}

// AddPageFlags adds --limit and --cursor to command. Without --limit it prints all pages, of maxLimit elements each.
func AddPageFlags(command *cobra.Command, maxLimit uint32) *PageFlags {
	flags := &PageFlags{maxLimit: maxLimit}
	command.Flags().Uint32Var(&flags.limit, "limit", 0, "print only one page of at most this length, and its cursor")
	command.Flags().StringVar(&flags.cursor, "cursor", "", "continue after the page with this `cursor`")
	return flags
}

// PrintPages prints the pages that the flags select. readPage returns a page and its lines of text.
func (f *PageFlags) PrintPages(command *cobra.Command, readPage func(limit uint32, cursor string) (PageResponse, []string, error)) error {
	limit, cursor := f.maxLimit, f.cursor
	if f.limit > 0 {
		limit = f.limit
	}
	for {
		response, lines, err := readPage(limit, cursor)
		if err != nil {
			return err
		}
		cursor = response.GetCursor()
		if f.limit > 0 && cursor != "" {
			lines = append(lines, "cursor "+cursor)
		}
		if len(lines) > 0 || IsJSON(command) {
			err = PrintResult(command, response, strings.Join(lines, "\n"))
		}
		if err != nil || f.limit > 0 || cursor == "" {
			return err
		}
	}
}
