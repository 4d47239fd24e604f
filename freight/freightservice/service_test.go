package freightservice_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightservice"
	"github.com/galloway-freight/fencetx/freight/freightv1"
)

const inventoryRequest = `{"id": "stock", "changes": [
	{"kind": "voyage", "site": "site-02", "id": "V1", "quantity": 4}, {"kind": "account", "site": "site-01", "id": "C9", "quantity": "900000"},
	{"kind": "berth", "site": "site-02", "id": "B1"}, {"kind": "berth", "site": "site-03", "id": "B7"}]}`

const (
	firstWindow  = `{"site": "site-02", "berth": "B1", "window": "480"}`
	secondWindow = `{"site": "site-03", "berth": "B7", "window": "480"}`
)

// formatBookRequest returns a booking whose ID is followed by extraFields.
func formatBookRequest(id, extraFields string) string {
	return fmt.Sprintf(`{"booking": {"id": %q, %s "slots": [{"site": "site-02", "voyage": "V1", "count": 2}],
		"berths": [{"choices": [%s, %s]}], "payment": {"site": "site-01", "account": "C9", "amount": 125000}}}`, id, extraFields, firstWindow, secondWindow)
}

// jsonClient posts JSON text, as curl would.
type jsonClient struct {
	*testing.T
	cluster *fencetxtest.Cluster
}

func startJSONClient(t *testing.T) jsonClient {
	c := jsonClient{t, fencetxtest.Start(t, freightservice.NewApplication(), fencetxtest.Options{StableLeaders: true})}
	t.Cleanup(http.DefaultClient.CloseIdleConnections)
	c.expectResponse(0, "AdjustInventory", inventoryRequest, `{"status": "BOOKING_STATUS_COMMITTED"}`)
	return c
}

func (c jsonClient) postRequest(nodeIndex int, method, body string) (map[string]any, http.Header) {
	c.Helper()
	response, err := http.Post(c.cluster.GetURL(nodeIndex)+"/fencetx.freight.v1.FreightService/"+method, "application/json", strings.NewReader(body))
	if err != nil {
		c.Fatal(err)
	}
	content, err := io.ReadAll(response.Body)
	var fields map[string]any
	if err = errors.Join(err, response.Body.Close(), json.Unmarshal(content, &fields)); err != nil {
		c.Fatalf("%s returned %q: %v", method, content, err)
	}
	return fields, response.Header
}

// expectResponse checks the fields that expectedFields names; null stands for an absent field.
func (c jsonClient) expectResponse(nodeIndex int, method, body, expectedFields string) map[string]any {
	c.Helper()
	var expected map[string]any
	if err := json.Unmarshal([]byte(expectedFields), &expected); err != nil {
		c.Fatal(err)
	}
	actual, header := c.postRequest(nodeIndex, method, body)
	for name, value := range expected {
		if !reflect.DeepEqual(actual[name], value) || header.Get(connecterror.HeaderCode) != "" {
			c.Fatalf("%s returned %v, expected the fields %s", method, actual, expectedFields)
		}
	}
	return actual
}

func (c jsonClient) expectError(method, body, code, retryClass, fragment string) {
	c.Helper()
	actual, header := c.postRequest(0, method, body)
	if actualClass := header.Get(connecterror.HeaderRetryClass); actual["code"] != code || actualClass != retryClass ||
		!strings.Contains(fmt.Sprint(actual["message"]), fragment) {
		c.Errorf("%s returned %v with retry class %q, expected code %s, retry class %q and %q", method, actual, actualClass, code, retryClass, fragment)
	}
}

func TestBookingOverJSON(t *testing.T) {
	c := startJSONClient(t)
	c.expectResponse(0, "Book", formatBookRequest("bk-1", ""), `{"status": "BOOKING_STATUS_COMMITTED", "berths": [`+firstWindow+`]}`)
	commit := c.expectResponse(1, "Book", formatBookRequest("bk-2", ""), `{"status": "BOOKING_STATUS_COMMITTED", "berths": [`+secondWindow+`]}`)
	c.expectResponse(2, "Book", formatBookRequest("bk-2", ""), `{"status": "BOOKING_STATUS_COMMITTED", "berths": [`+secondWindow+`]}`)
	c.expectResponse(2, "Book", formatBookRequest("bk-3", ""),
		`{"status": "BOOKING_STATUS_REJECTED", "berths": null, "reason": "voyage \"V1\" at site \"site-02\" has too few free slots for a count of 2"}`)
	c.expectResponse(0, "GetBooking", `{"bookingId": "bk-2"}`, `{"status": "BOOKING_STATUS_COMMITTED", "berths": [`+secondWindow+`]}`)

	const quoteRequest = `{"minTimestamp": %q, "maxStalenessMs": 500, "voyages": [{"site": "site-02", "voyage": "V1"}],
		"berths": [` + secondWindow + `], "accounts": [{"site": "site-01", "account": "C9"}]}`
	c.expectResponse(2, "Quote", fmt.Sprintf(quoteRequest, commit["commitTimestamp"]), `{"voyages": [{"site": "site-02", "voyage": "V1", "quantity": "0"}],
		"berths": [{"site": "site-03", "berth": "B7", "window": "480", "bookingId": "bk-2"}], "accounts": [{"site": "site-01", "account": "C9", "quantity": "650000"}]}`)

	commit = c.expectResponse(0, "Cancel", `{"bookingId": "bk-2"}`, `{"status": "BOOKING_STATUS_CANCELLED"}`)
	c.expectResponse(1, "GetBooking", `{"bookingId": "bk-2"}`, `{"status": "BOOKING_STATUS_CANCELLED", "berths": null}`)
	c.expectResponse(1, "Book", formatBookRequest("bk-2", ""), `{"status": "BOOKING_STATUS_CANCELLED"}`)
	c.expectResponse(2, "Quote", fmt.Sprintf(quoteRequest, commit["commitTimestamp"]), `{"voyages": [{"site": "site-02", "voyage": "V1", "quantity": "2"}],
		"berths": [`+secondWindow+`], "accounts": [{"site": "site-01", "account": "C9", "quantity": "775000"}]}`)
	c.expectResponse(0, "AdjustInventory", `{"id": "sale", "changes": [{"kind": "voyage", "site": "site-02", "id": "V1", "quantity": -3}]}`,
		`{"status": "BOOKING_STATUS_REJECTED"}`)

	c.expectError("GetBooking", `{"bookingId": "bk-3"}`, "not_found", "never", "bk-3")
	c.expectError("Cancel", `{"bookingId": "bk-3"}`, "not_found", "never", "bk-3")
	c.expectError("Book", strings.Replace(formatBookRequest("bk-1", ""), "125000", "1", 1), "invalid_argument", "never", "other content")
	c.expectError("Book", strings.Replace(formatBookRequest("bk-4", ""), "V1", "V404", 1), "invalid_argument", "never", `slots[0].voyage: voyage "V404"`)
	c.expectError("Book", `{"booking": {"payment": {"amount": 0}}}`, "invalid_argument", "never", "payment.site is empty")
	c.expectError("Book", `{}`, "invalid_argument", "never", "id is empty")
	c.expectError("AdjustInventory", `{"id": "x", "changes": [{"kind": "ship", "quantity": 1}]}`, "invalid_argument", "never", `changes[0].kind "ship"`)
	// Connect refuses these before the service runs, so they have no retry class.
	c.expectError("Book", strings.Replace(formatBookRequest("bk-4", ""), "125000", "9223372036854775808", 1), "invalid_argument", "", "amount")
	c.expectError("Book", strings.Replace(formatBookRequest("bk-4", ""), "125000", "null", 1), "invalid_argument", "", "payment.amount is missing")
	c.expectError("Hold", strings.Replace(formatBookRequest("bk-4", ""), `, "window": "480"`, "", 1), "invalid_argument", "", "choices[0].window is missing")
	c.expectError("Quote", `{"berths": [{"site": "site-02", "berth": "B1"}]}`, "invalid_argument", "", "berths[0].window is missing")
	c.expectError("AdjustInventory", `{"id": "x", "changes": [{"kind": "account"}]}`, "invalid_argument", "", "changes[0].quantity is missing")
	c.expectError("Book", `{"booking": `, "invalid_argument", "", "unmarshal")
	c.expectError("Book", formatBookRequest(strings.Repeat("x", fencetx.MaxPayloadBytes), ""), "resource_exhausted", "", "4194304")
}

func TestHoldOverJSON(t *testing.T) {
	c := startJSONClient(t)
	firstID := c.expectResponse(0, "Hold", formatBookRequest("bk-1", ""), `{"status": "BOOKING_STATUS_HELD", "berths": [`+firstWindow+`]}`)["holdId"]
	secondID := c.expectResponse(1, "Hold", formatBookRequest("bk-2", `"skipLocked": true,`),
		`{"status": "BOOKING_STATUS_HELD", "berths": [`+secondWindow+`]}`)["holdId"]
	renewal := fmt.Sprintf(`{"holdIds": [%q, %q]}`, firstID, secondID)
	c.expectResponse(2, "AbortHold", fmt.Sprintf(`{"holdId": %q}`, secondID), `{"status": "BOOKING_STATUS_ABORTED"}`)

	ended, _ := c.expectResponse(2, "KeepAlive", renewal, `{"unreachable": null}`)["ended"].([]any)
	if len(ended) != 1 {
		t.Fatalf("ended holds are %v, expected one", ended)
	}
	if state := ended[0].(map[string]any); state["holdId"] != secondID || state["status"] != "BOOKING_STATUS_ABORTED" || state["cause"] == nil {
		t.Errorf("ended hold is %v, expected %v aborted with a cause", state, secondID)
	}
	c.expectError("Book", formatBookRequest("bk-3", ""), "aborted", "transaction", "")
	commit := c.expectResponse(2, "CommitHold", fmt.Sprintf(`{"holdId": %q}`, firstID), `{"status": "BOOKING_STATUS_COMMITTED"}`)
	c.expectResponse(1, "Quote", fmt.Sprintf(`{"minTimestamp": %q, "voyages": [{"site": "site-02", "voyage": "V1"}]}`, commit["commitTimestamp"]),
		`{"voyages": [{"site": "site-02", "voyage": "V1", "quantity": "2"}]}`)
	c.expectError("CommitHold", fmt.Sprintf(`{"holdId": %q}`, secondID), "aborted", "transaction", "")
}

func newGRPCClient(t *testing.T, url string) freightv1.FreightServiceClient {
	transport := &http.Transport{Protocols: &http.Protocols{}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return freightv1.NewFreightServiceClient(&http.Client{Transport: transport}, url, connect.WithGRPC())
}

func TestBookingOverGRPC(t *testing.T) {
	c := startJSONClient(t)
	client := newGRPCClient(t, c.cluster.GetGRPCURL(1))
	request := &freightv1.BookRequest{}
	if err := protojson.Unmarshal([]byte(formatBookRequest("bk-1", "")), request); err != nil {
		t.Fatal(err)
	}
	response, err := client.Book(t.Context(), connect.NewRequest(request))
	if err != nil || response.Msg.Status != freightv1.BookingStatus_BOOKING_STATUS_COMMITTED || len(response.Msg.Berths) != 1 {
		t.Fatalf("response is %v with error %v, expected a commit with one berth", response, err)
	}
	request.Booking.Slots[0].Count = 1
	if _, err = client.Book(t.Context(), connect.NewRequest(request)); !errors.Is(connecterror.Decode(err, true), freight.ErrIDReused) {
		t.Errorf("error is %v, expected ErrIDReused", err)
	}
}
