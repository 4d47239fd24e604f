package freightcli

import (
	"encoding/csv"
	"encoding/json"
	"io"
	"iter"
	"strconv"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/inventory"
)

func newJSONEncoder(output io.Writer) *json.Encoder {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder
}

func writeBookingsJSONLines(output io.Writer, bookings iter.Seq2[freight.StoredBooking, error]) error {
	for stored, err := range bookings {
		if err == nil {
			_, err = io.WriteString(output, stored.FormatDocument()+"\n")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writeBookingsCSV writes one row for each slot request, berth choice and payment.
func writeBookingsCSV(output io.Writer, bookings iter.Seq2[freight.StoredBooking, error]) error {
	writer := csv.NewWriter(output)
	header := []string{"booking_id", "status", "kind", "site", "id", "quantity", "window", "berth_request", "is_held",
		"revision", "expires_at", "metadata"}
	if err := writer.Write(header); err != nil {
		return err
	}
	for stored, err := range bookings {
		if err != nil {
			return err
		}
		sharedCells, err := formatSharedCells(stored)
		if err != nil {
			return err
		}
		for _, row := range formatBookingRows(stored) {
			if err := writer.Write(append(row, sharedCells...)); err != nil {
				return err
			}
		}
	}
	writer.Flush()
	return writer.Error()
}

// formatSharedCells returns revision, expires_at and metadata. The last is a JSON object, which no spreadsheet evaluates.
func formatSharedCells(stored freight.StoredBooking) (cells []string, err error) {
	var expiresAt string
	if !stored.ExpiresAt.IsZero() {
		expiresAt = stored.ExpiresAt.UTC().Format(time.RFC3339Nano)
	}
	var metadata strings.Builder
	if len(stored.Booking.Metadata) > 0 {
		err = newJSONEncoder(&metadata).Encode(stored.Booking.Metadata)
	}
	return []string{strconv.FormatInt(stored.Revision, 10), expiresAt, strings.TrimSpace(metadata.String())}, err
}

func formatBookingRows(stored freight.StoredBooking) (rows [][]string) {
	booking, isActive := stored.Booking, stored.Status.IsActive()
	addRow := func(kind freight.Kind, site, id, quantity, window, request string, isHeld bool) {
		rows = append(rows, []string{inventory.EscapeCell(booking.ID), stored.Status.String(), kind.String(),
			inventory.EscapeCell(site), inventory.EscapeCell(id), quantity, window, request, strconv.FormatBool(isHeld)})
	}
	for _, slot := range booking.Slots {
		addRow(freight.KindVoyage, slot.Site, slot.Voyage, strconv.FormatInt(slot.Count, 10), "", "", isActive)
	}
	for index, request := range booking.Berths {
		for _, choice := range request.Choices {
			addRow(freight.KindBerth, choice.Site, choice.Berth, "", strconv.FormatInt(choice.Window, 10),
				strconv.Itoa(index), isActive && stored.Berths[index] == choice)
		}
	}
	if payment := booking.Payment; payment != (freight.Payment{}) {
		addRow(freight.KindAccount, payment.Site, payment.Account, strconv.FormatInt(payment.Amount, 10), "", "", isActive)
	}
	return rows
}
