// Black-box tests of interactive transactions, and of clients whose node or connection fails.
package session_test

import (
	"testing"

	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }
