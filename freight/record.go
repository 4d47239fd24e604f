package freight

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx"
)

// Invariant: runBooking inserts a booking's record, and only putBookingWithChoices changes it. Both emit a Change.
// Archiving frees the record, and emits none.

const (
	// recordVersion is the first byte of every stored adjustment, amendment, berth and rejection, and of a booking
	// that has no metadata, expiry or amendment.
	recordVersion = 1
	// extendedRecordVersion is the first byte of any other booking.
	extendedRecordVersion = 2
	// tombstoneVersion is the first byte of an archived booking. Its status, the start of its first content's digest
	// and, from cluster version 9, the result of computeOwnerDigest follow.
	tombstoneVersion     = 3
	tombstoneDigestBytes = 14
	// expiredRecord stands for an absent record below the floor in the output of readBookings. It is never stored.
	expiredRecord = string(rune(tombstoneVersion)) + string(rune(StatusAbsent))
)

// typicalRecordBytes sizes the buffers of a booking record. A longer one costs another allocation.
const typicalRecordBytes = 1024

// appendBookingRecord appends the stored form of a booking that has committed. The ID is in the key, and
// stored.Berths in the fallback records.
func appendBookingRecord(data []byte, stored *StoredBooking) []byte {
	booking := &stored.Booking
	if len(booking.Metadata) == 0 && stored.isPlain() {
		return appendRequests(append(data, recordVersion, byte(stored.Status)), booking)
	}
	data = appendContent(append(data, extendedRecordVersion, byte(stored.Status)), booking)
	return appendString(appendLifecycle(data, stored), stored.originalDigest)
}

// appendLifecycle encodes ExpiresAt and Revision.
func appendLifecycle(data []byte, stored *StoredBooking) []byte {
	var expiresAt int64
	if !stored.ExpiresAt.IsZero() {
		expiresAt = stored.ExpiresAt.UnixMilli()
	}
	return binary.AppendVarint(binary.AppendVarint(data, expiresAt), stored.Revision)
}

func (d *decoder) readLifecycle(stored *StoredBooking) {
	expiresAt := d.readInt()
	if expiresAt != 0 {
		stored.ExpiresAt = time.UnixMilli(expiresAt).UTC()
	}
	stored.Revision = d.readInt()
}

// isPlain reports whether a repeat of the booking's request has all that its answer needs, apart from the status.
func (s *StoredBooking) isPlain() bool { return s.Revision == 0 && s.ExpiresAt.IsZero() }

// computeDigest returns the SHA-256 digest of the fields that a repeat must match.
func computeDigest(booking *Booking) string {
	data := appendRequests(make([]byte, 0, typicalRecordBytes), booking)
	if len(booking.Metadata) > 0 {
		data = appendMetadata(data, booking.Metadata)
	}
	digest := sha256.Sum256(data)
	return string(digest[:])
}

// encodeRejection returns the stored form of a rejected booking.
func encodeRejection(booking *Booking, reason string) []byte {
	return append([]byte{recordVersion, byte(StatusRejected)}, computeDigest(booking)+reason...)
}

func encodeTombstone(stored *StoredBooking) []byte {
	owner := computeOwnerDigest(Record{Site: stored.Booking.Payment.Site, ID: stored.Booking.Payment.Account})
	return append([]byte{tombstoneVersion, byte(stored.Status)}, stored.getOriginalDigest()[:tombstoneDigestBytes]+owner...)
}

func isTombstone(record []byte) bool { return len(record) > 0 && record[0] == tombstoneVersion }

// hasWindows reports whether an answer about the booking lists its windows.
func (s *StoredBooking) hasWindows() bool { return s.Status.IsActive() && !s.IsArchived }

// isStored reports whether a booking that has committed can have the status.
func (s Status) isStored() bool { return s.IsActive() || s == StatusCancelled || s == StatusExpired }

// decodeBookingRecord is the inverse of appendBookingRecord, encodeRejection and encodeTombstone. A rejected booking
// has not committed, so its record gives StatusAbsent.
func decodeBookingRecord(bookingID, record string) (StoredBooking, error) {
	d := decoder{data: record}
	version := d.readByte()
	if version == tombstoneVersion {
		status := Status(d.readByte())
		stored := StoredBooking{Status: status, Booking: Booking{ID: bookingID}, IsArchived: true, originalDigest: d.data}
		if len(d.data) == tombstoneDigestBytes+ownerDigestBytes {
			stored.originalDigest, stored.ownerDigest = d.data[:tombstoneDigestBytes], d.data[tombstoneDigestBytes:]
		}
		d.data, d.isFailed = "", len(stored.originalDigest) != tombstoneDigestBytes && record != expiredRecord
		if status != StatusAbsent && !status.isStored() {
			d.markFailed()
		}
		return stored, d.finishDecoding("tombstone")
	}
	if version != recordVersion && version != extendedRecordVersion {
		return StoredBooking{}, newInvalidError("the record of booking %q has version %d; this program reads versions up to %d",
			bookingID, version, tombstoneVersion)
	}
	stored := StoredBooking{Status: Status(d.readByte()), Booking: Booking{ID: bookingID}}
	if stored.Status == StatusRejected && len(d.data) >= sha256.Size {
		return StoredBooking{Booking: stored.Booking, originalDigest: d.data[:sha256.Size], Rejection: d.data[sha256.Size:]}, nil
	}
	if !stored.Status.isStored() {
		d.markFailed()
	}
	d.readRequests(&stored.Booking)
	if version == extendedRecordVersion {
		stored.Booking.Metadata = d.readMetadata()
		d.readLifecycle(&stored)
		stored.originalDigest = d.readString()
	}
	return stored, d.finishDecoding("booking record")
}

// matchBookingRecord decodes record. It returns ErrIDReused unless booking has the content of the ID's first
// request, and errAlreadyRejected with a recorded reason.
func matchBookingRecord(booking *Booking, record string) (StoredBooking, error) {
	stored, err := decodeBookingRecord(booking.ID, record)
	switch {
	case err != nil:
	case !strings.HasPrefix(computeDigest(booking), stored.getOriginalDigest()):
		err = newError(ErrIDReused, "id %q belongs to a booking with other content", booking.ID)
	case stored.Status == StatusAbsent:
		err = newError(errAlreadyRejected, "%s", stored.Rejection)
	}
	return stored, err
}

func (s *StoredBooking) getOriginalDigest() string {
	if s.originalDigest != "" {
		return s.originalDigest
	}
	return computeDigest(&s.Booking)
}

// lockBooking reads a booking, without its Berths, under the exclusive lock that orders all its changes.
func lockBooking(ctx context.Context, tx *fencetx.Tx, bookingID string) (StoredBooking, error) {
	record, err := tx.Get(ctx, GetBookingKey(bookingID), fencetx.ForUpdate())
	if errors.Is(err, fencetx.ErrNotFound) {
		return StoredBooking{}, newAbsenceError(ctx, tx, bookingID)
	} else if err != nil {
		return StoredBooking{}, err
	}
	stored, err := decodeBookingRecord(bookingID, string(record))
	if err == nil {
		err = checkOwner(ctx, tx, &stored)
	}
	if err == nil && stored.Status == StatusAbsent {
		err = newBookingNotFoundError(bookingID)
	}
	return stored, err
}

// putBooking stores a new status or content of a booking that lockBooking returned.
func putBooking(ctx context.Context, tx *fencetx.Tx, stored *StoredBooking) error {
	return putBookingWithChoices(ctx, tx, stored, "")
}

// putBookingWithChoices is putBooking for a step that has taken windows. choices is that of a bookingState.
func putBookingWithChoices(ctx context.Context, tx *fencetx.Tx, stored *StoredBooking, choices string) error {
	record := appendBookingRecord(make([]byte, 0, typicalRecordBytes), stored)
	if err := tx.Put(ctx, GetBookingKey(stored.Booking.ID), record); err != nil {
		return err
	}
	return emitChange(ctx, tx, stored, choices)
}
