package deployment_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/test/processtest"
)

// newHTTPClient returns a client with the token of name, or with none if name is empty.
func (d *deployment) newHTTPClient(name string) *http.Client {
	tlsConfig := d.newTLSConfig()
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}
	if name != "" {
		client = auth.Credentials{Token: d.getToken(name), TLS: tlsConfig}.NewHTTPClient()
	}
	client.Timeout = processtest.WaitTimeout
	d.t.Cleanup(client.CloseIdleConnections)
	return client
}

func (d *deployment) dialNode(index int, name string) *fencetx.Client {
	d.t.Helper()
	client, err := fencetx.Dial(processtest.NewWaitContext(d.t),
		fencetx.ClientConfig{URLs: []string{d.getURL(index)}, TokenFile: d.getTokenFile(name), CAFile: d.getCAFile()})
	processtest.RequireNoError(d.t, err)
	d.t.Cleanup(func() { processtest.RequireNoError(d.t, client.Close()) })
	return client
}

// sendRequest posts body as JSON, or sends a GET if body is empty. header alternates names and values.
// A failure of the connection has the status 0.
func sendRequest(client *http.Client, url, body string, header ...string) (status int, text string) {
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, err := http.NewRequest(method, url, strings.NewReader(body))
	if err != nil {
		return 0, err.Error()
	}
	request.Header.Set("Content-Type", "application/json")
	for pair := range slices.Chunk(header, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := client.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	content, err := io.ReadAll(response.Body)
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(content)
}

func checkResponse(t *testing.T, expectedStatus int, client *http.Client, url, body string, header ...string) string {
	t.Helper()
	status, text := sendRequest(client, url, body, header...)
	if status != expectedStatus {
		t.Errorf("%s %.200s: status %d, body %.300q; expected %d", url, body, status, text, expectedStatus)
	}
	return text
}

// newBooking takes one slot at every site, and a window and the payment at the first.
func newBooking(number int) freight.Booking {
	booking := freight.Booking{ID: fmt.Sprint("booking-", number), Payment: freight.Payment{Site: sites[0], Account: "C1", Amount: bookingPrice},
		Berths: []freight.BerthRequest{{Choices: []freight.BerthWindow{{Site: sites[0], Berth: "B1", Window: int64(number)}}}}}
	for _, site := range sites {
		booking.Slots = append(booking.Slots, freight.SlotRequest{Site: site, Voyage: "V1", Count: 1})
	}
	return booking
}

// formatBooking returns the JSON request of a booking of one slot.
func formatBooking(id string) string {
	return fmt.Sprintf(`{"booking": {"id": %q, "slots": [{"site": "hamburg", "voyage": "V1", "count": 1}], "payment": {"site": "rotterdam", "account": "C1", "amount": %d}}}`, id, bookingPrice)
}
