package fleet

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"testing"
	"time"
)

func checkNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAddressOffLoopbackNeedsASecret(t *testing.T) {
	for _, secret := range []string{"", "short"} {
		if _, err := NewEndpoint(":7000", secret); err == nil {
			t.Errorf("secret %q was accepted", secret)
		}
	}
}

func TestOnlyProcessesWithTheSecretJoin(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	checkNoError(t, err)
	address := listener.Addr().String()
	checkNoError(t, listener.Close())
	endpoint, err := NewEndpoint(address, strings.Repeat("a", minSecretBytes))
	checkNoError(t, err)
	other, err := NewEndpoint(address, strings.Repeat("b", minSecretBytes))
	checkNoError(t, err)
	results := make(chan error, 1)
	go func() {
		primary, err := AcceptGenerators(ctx, endpoint, Assignment{Partition: Partition{Count: 1}, Scenario: "mix"})
		if err == nil {
			defer primary.Close()
			err = primary.StartTraffic()
		}
		results <- err
	}()

	if _, err := JoinPrimary(ctx, other); !errors.Is(err, errWrongSecret) {
		t.Errorf("error with another secret = %v, expected %v", err, errWrongSecret)
	}
	// This generator accepts any primary, so only the primary's check can refuse it.
	other.tlsConfig.VerifyConnection = func(tls.ConnectionState) error { return nil }
	if _, err := JoinPrimary(ctx, other); err == nil {
		t.Fatal("the primary sent an assignment to a generator with another secret")
	}
	silent, err := net.Dial("tcp", address)
	checkNoError(t, err)
	generator, err := JoinPrimary(ctx, endpoint)
	checkNoError(t, err)
	defer generator.Close()
	checkNoError(t, errors.Join(generator.AwaitStart(ctx), <-results, silent.Close()))
}
