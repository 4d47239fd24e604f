package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"
)

func TestErrorBlamesOnlyNodeThatHasNotAnswered(t *testing.T) {
	timeout := connect.NewError(connect.CodeDeadlineExceeded, context.DeadlineExceeded)
	cause := errors.New("cause")
	for _, test := range []struct {
		earlierErr, err error
		expected        string
	}{
		{cause, timeout, "no answer from a node at http://node"},
		{nil, timeout, "the timeout ended before"},
		{nil, connect.NewError(connect.CodeUnavailable, cause), "no answer from a node at http://node: cause"},
		{cause, connect.NewWireError(connect.CodeUnavailable, cause), "the node at http://node reports: cause"},
	} {
		client := NewClient("http://node")
		var err error
		for _, result := range []error{test.earlierErr, test.err} {
			_, err = callMethod(t.Context(), client, func(context.Context, *connect.Request[int]) (*connect.Response[int], error) {
				return connect.NewResponse(new(int)), result
			}, new(int))
		}
		if !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("%v after %v gives %v, expected %q", test.err, test.earlierErr, err, test.expected)
		}
	}
}
