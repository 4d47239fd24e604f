package service_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// indexSubmitter answers each request with its own value.
type indexSubmitter byte

func (s indexSubmitter) Submit(_ *protocol.Request, done func(protocol.Response)) engine.Ticket {
	done(protocol.Response{Result: []byte{byte(s)}, Timestamp: 1})
	return engine.Ticket{}
}

func (indexSubmitter) Cancel(engine.Ticket) {}

func TestClientLeavesSlowNodeAndReturns(t *testing.T) {
	var isSlow [3]atomic.Bool
	var urls []string
	node := loadNodeConfig(t)
	for index := range isSlow {
		urls = append(urls, startService(t, node, indexSubmitter(index), isSlow[index].Load))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	client, err := fencetx.Dial(ctx, fencetx.ClientConfig{URLs: urls, DisableDiscovery: true, FailureTimeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = client.Close() }()
	runRequest := func() (index byte) {
		result, err := fencetx.NewProcedure[[]byte, []byte]("benchmark").Run(ctx, client, nil)
		if err != nil {
			t.Fatal(err)
		}
		return result[0]
	}
	waitForNode := func(index byte) {
		for runRequest() != index {
			time.Sleep(time.Millisecond)
		}
	}
	isSlow[0].Store(true)
	waitForNode(1)
	waitForNode(2)
	for range 50 {
		if runRequest() == 0 {
			t.Fatal("the slow node got a request")
		}
	}
	isSlow[0].Store(false)
	waitForNode(0)

	for index := range isSlow {
		isSlow[index].Store(true)
	}
	for range 50 {
		runRequest()
	}
}
