package freightservice_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightservice"
	"github.com/galloway-freight/fencetx/freight/freightv1"
)

func TestChangesOverJSON(t *testing.T) {
	c := startJSONClient(t)
	cursor := c.expectResponse(0, "ReadChanges", `{}`, `{"changes": null}`)["cursor"]
	commit := c.expectResponse(0, "Book", formatBookRequest("bk-1", ""), `{}`)
	cancel := c.expectResponse(1, "Cancel", `{"bookingId": "bk-1"}`, `{}`)
	for index, expected := range []map[string]any{commit, cancel} {
		var changes []any
		for len(changes) == 0 {
			page := c.expectResponse(index+1, "ReadChanges", fmt.Sprintf(`{"cursor": %q, "limit": 1, "waitMs": 5000}`, cursor), `{"code": null}`)
			changes, _ = page["changes"].([]any)
			cursor = page["cursor"]
			if len(changes) > 1 || len(changes) == 0 && page["hasMore"] != true {
				t.Fatalf("page %d is %v, expected one change", index, page)
			}
		}
		change := changes[0].(map[string]any)
		if change["bookingId"] != "bk-1" || change["status"] != expected["status"] || change["commitTimestamp"] != expected["commitTimestamp"] ||
			change["commitTime"] == nil || change["booking"] == nil || fmt.Sprint(change["berths"]) != fmt.Sprint(expected["berths"]) {
			t.Errorf("change %d is %v, expected that of %v", index, change, expected)
		}
	}
	c.expectError("ReadChanges", `{"cursor": "bk-1"}`, "invalid_argument", "never", `cursor "bk-1" is malformed`)
	c.expectError("ReadChanges", `{"partition": 2, "partitionCount": 2}`, "invalid_argument", "never", "partition is 2 of 2")

	err := c.cluster.Dial().RunTransaction(t.Context(), func(ctx context.Context, tx *fencetx.Tx) error {
		return fencetx.NewTopic[string](freight.ChangeTopic).Emit(ctx, tx, "bk-1", "")
	})
	if !errors.Is(err, fencetx.ErrPermissionDenied) {
		t.Errorf("a client's event of the freight topic gives %v, expected a denial", err)
	}
}

// commitTypicalBookings commits bookings of the standard workload's mean size.
func commitTypicalBookings(b *testing.B, client *freight.Client, count int) {
	const slotCount = 20
	var slots []freight.SlotRequest
	var items []freight.Item
	for index := range slotCount {
		slots = append(slots, freight.SlotRequest{Site: "site-01", Voyage: fmt.Sprint("V", 10_000+index), Count: 1})
		items = append(items, freight.Item{Kind: freight.KindVoyage, Site: "site-01", ID: slots[index].Voyage, Quantity: int64(count)})
	}
	_, err := client.AdjustInventory(b.Context(), "stock", items)
	var bookings errgroup.Group
	bookings.SetLimit(200)
	for index := range count {
		bookings.Go(func() error {
			_, err := client.Book(b.Context(), freight.Booking{ID: fmt.Sprint("bk-", index), Slots: slots})
			return err
		})
	}
	if err = errors.Join(err, bookings.Wait()); err != nil {
		b.Fatal(err)
	}
}

type pageReader func(cursor string, limit int) (changeCount int, next string, hasMore bool, err error)

// BenchmarkReadChanges reads a backlog again and again. An operation is one page.
func BenchmarkReadChanges(b *testing.B) {
	cluster := fencetxtest.Start(b, freightservice.NewApplication(), fencetxtest.Options{StableLeaders: true, LogLevel: slog.LevelError})
	client := freight.NewClient(cluster.Dial(0))
	commitTypicalBookings(b, client, 50_000)
	transport := &http.Transport{Protocols: &http.Protocols{}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	newServiceReader := func(url string, option connect.ClientOption) pageReader {
		service := freightv1.NewFreightServiceClient(&http.Client{Transport: transport}, url, option)
		return func(cursor string, limit int) (int, string, bool, error) {
			response, err := service.ReadChanges(b.Context(), connect.NewRequest(&freightv1.ReadChangesRequest{Cursor: cursor, Limit: uint32(limit)}))
			if err != nil {
				return 0, "", false, err
			}
			return len(response.Msg.Changes), response.Msg.Cursor, response.Msg.HasMore, nil
		}
	}
	for name, readPage := range map[string]pageReader{
		"go": func(cursor string, limit int) (int, string, bool, error) {
			page, err := client.ReadChanges(b.Context(), fencetx.FeedRequest{Cursor: fencetx.Cursor(cursor), Limit: limit})
			return len(page.Changes), string(page.Cursor), page.HasMore, err
		},
		"grpc": newServiceReader(cluster.GetGRPCURL(0), connect.WithGRPC()),
		"json": newServiceReader(cluster.GetURL(0), connect.WithProtoJSON()),
	} {
		for _, limit := range []int{1, 10_000} {
			b.Run(fmt.Sprintf("%s/limit=%d", name, limit), func(b *testing.B) {
				cursor, totalCount := "", 0
				for b.Loop() {
					changeCount, next, hasMore, err := readPage(cursor, limit)
					if err != nil {
						b.Fatal(err)
					}
					cursor, totalCount = "", totalCount+changeCount
					if hasMore {
						cursor = next
					}
				}
				b.ReportMetric(float64(totalCount)/b.Elapsed().Seconds(), "changes/s")
			})
		}
	}
}
