package event_test

import (
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight/freightservice"
	"github.com/galloway-freight/fencetx/freight/freightv1"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func TestReadChangesWaitsWithoutTimeout(t *testing.T) {
	virtualtest.Run(t, testReadChangesWaitsWithoutTimeout)
}

func testReadChangesWaitsWithoutTimeout(t *testing.T) {
	const wait = freightservice.DefaultTimeout + 5*time.Second
	cluster := fencetxtest.Start(t, freightservice.NewApplication(), fencetxtest.Options{StableLeaders: true})
	client := freightv1.NewFreightServiceClient(&http.Client{Transport: virtualtest.NewTransport(t)}, cluster.GetURL(0))
	start := time.Now()
	page, err := client.ReadChanges(t.Context(), connect.NewRequest(&freightv1.ReadChangesRequest{WaitMs: uint32(wait.Milliseconds())}))
	if err != nil {
		t.Fatal(err)
	}
	if elapsed := time.Since(start); len(page.Msg.Changes) > 0 || elapsed < wait || elapsed > wait+time.Second {
		t.Errorf("the page has %d changes after %s, expected none after %s", len(page.Msg.Changes), elapsed, wait)
	}
}
