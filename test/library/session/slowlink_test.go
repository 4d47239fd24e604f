package session_test

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/socket"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

// startSlowProxy returns the URL of a proxy that needs at least 5 s for 1 MiB, in each direction of each connection.
func startSlowProxy(t *testing.T, targetURL string) string {
	listener, err := socket.Listen("127.0.0.1:0")
	fixture.RequireNoError(t, err)
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	copySlowly := func(destination, source net.Conn) {
		_, _ = io.Copy(slowWriter{destination}, source) // Closing passes any error on.
		_ = destination.Close()
	}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			if node, err := socket.Dial(t.Context(), "tcp", strings.TrimPrefix(targetURL, "http://")); err == nil {
				go copySlowly(node, client)
				go copySlowly(client, node)
			}
		}
	}()
	return "http://" + listener.Addr().String()
}

type slowWriter struct{ io.Writer }

func (w slowWriter) Write(data []byte) (int, error) {
	time.Sleep(5 * time.Second * time.Duration(len(data)) / (1 << 20))
	return w.Writer.Write(data)
}

// Each transfer outlasts both the client's failure timeout and the transaction's deadline.
func TestLargeValueCrossesASlowLink(t *testing.T) { virtualtest.Run(t, testLargeValueCrossesASlowLink) }

func testLargeValueCrossesASlowLink(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 3 * time.Second, StableLeaders: true})
	client := dialCluster(ctx, t, fencetx.ClientConfig{URLs: []string{startSlowProxy(t, cluster.GetURL(0))}, DisableDiscovery: true})
	key, _, _ := fixture.NewKeys(t)
	fixture.RequireNoError(t, client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		return tx.Put(ctx, key, make([]byte, 1<<20))
	}, fencetx.WithMaxAttempts(4)))
	fixture.RequireNoError(t, client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		_, err := tx.Get(ctx, key)
		return err
	}, fencetx.WithMaxAttempts(4)))
}

func TestOversizedRequestIsRefusedBeforeItIsSent(t *testing.T) {
	virtualtest.Run(t, testOversizedRequestIsRefusedBeforeItIsSent)
}

func testOversizedRequestIsRefusedBeforeItIsSent(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	client, text := cluster.Dial(0), strings.Repeat("x", 9<<20)
	_, err := client.ReadRange(ctx, fencetx.Range{Start: text})
	fixture.CheckError(t, err, fencetx.ErrInvalidArgument)
	_, err = client.ReadFeed(ctx, fencetx.FeedRequest{}, text)
	fixture.CheckError(t, err, fencetx.ErrInvalidArgument)
	_, err = client.ReadFeed(ctx, fencetx.FeedRequest{Cursor: fencetx.Cursor(text)}, "topic")
	fixture.CheckError(t, err, fencetx.ErrCursorInvalid)
}
