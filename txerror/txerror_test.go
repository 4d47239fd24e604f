package txerror

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"
)

func TestCodesKeepTheirValuesNamesAndRetryClasses(t *testing.T) {
	for index, expected := range []string{"unspecified never", "application never", "invalid_argument never", "not_found never", "out_of_bounds never",
		"conflict transaction", "expired transaction", "aborted transaction", "unavailable transaction", "overloaded request",
		"outcome_unknown after_outcome_query", "canceled never", "internal never", "unauthenticated never",
		"permission_denied never", "unimplemented never", "code_16 never"} {
		err := &Error{Code: Code(index)}
		if actual := fmt.Sprintf("%s %s", err.Code, err.GetRetryClass()); actual != expected {
			t.Errorf("code %d is %q, expected %q", index, actual, expected)
		}
	}
}

func TestIsMatchesCodeAndOptionalReason(t *testing.T) {
	err := fmt.Errorf("book: %w", &Error{Code: Application, Reason: "sold_out"})
	for target, expected := range map[Error]bool{{Code: Application}: true, {Code: Application, Reason: "sold_out"}: true,
		{Code: Application, Reason: "closed"}: false, {Code: Conflict, Reason: "sold_out"}: false} {
		if errors.Is(err, &target) != expected {
			t.Errorf("errors.Is with target %#v is %t", target, !expected)
		}
	}
}

func TestConvert(t *testing.T) {
	inner := &Error{Code: Overloaded, Reason: "queue", Message: "full", RetryAfter: time.Second}
	if Convert(nil) != nil || Convert(inner) != inner {
		t.Error("Convert must return nil and an Error unchanged")
	}
	for _, test := range []struct {
		err      error
		expected Error
	}{
		{fmt.Errorf("book: %w", inner), Error{Code: Overloaded, Reason: "queue", Message: "book: full", RetryAfter: time.Second}},
		{fmt.Errorf("book: %w", context.Canceled), Error{Code: Canceled, Message: "book: context canceled"}},
		{context.DeadlineExceeded, Error{Code: Canceled, Reason: ReasonDeadlineExceeded, Message: "context deadline exceeded"}},
		{(*Error)(nil), *errNilPointer},
		{fmt.Errorf("book: %w", (*Error)(nil)), *errNilPointer},
		{errors.New("no berth"), *New(Application, "no %s", "berth")},
	} {
		if actual := *Convert(test.err); actual != test.expected {
			t.Errorf("Convert(%q) is %#v, expected %#v", test.err, actual, test.expected)
		}
	}
	if inner.Message != "full" {
		t.Errorf("Convert changed the wrapped error's message to %q", inner.Message)
	}
}
