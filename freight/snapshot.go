package freight

import (
	"context"
	"iter"
	"strings"

	"github.com/galloway-freight/fencetx"
)

// Snapshot is the committed inventory and bookings at one timestamp. The caller closes it. An error is the
// last element of an iteration, and may match fencetx.ErrSnapshotLost.
type Snapshot struct {
	*fencetx.Snapshot
	sites []string
}

// OpenSnapshot opens a snapshot of the whole cluster, which needs operator rights.
func (c *Client) OpenSnapshot(ctx context.Context) (*Snapshot, error) {
	snapshot, err := c.cluster.OpenSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	return &Snapshot{Snapshot: snapshot, sites: c.cluster.GetSites()}, nil
}

// IterateInventory yields each voyage, berth and account, ordered by site, kind and ID. A quantity is
// what the bookings have left.
func (s *Snapshot) IterateInventory(ctx context.Context) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		for _, site := range s.sites {
			for kind := KindVoyage; kind <= KindAccount; kind++ {
				for record, err := range s.Scan(ctx, fencetx.Key{Site: site, Name: kindPrefixes[kind]}) {
					item := Item{Kind: kind, Site: site, ID: strings.TrimPrefix(record.Key.Name, kindPrefixes[kind]), Quantity: record.Counter}
					if !yield(item, err) || err != nil {
						return
					}
				}
			}
		}
	}
}

// IterateBookings yields each booking that has committed and is not archived, ordered by ID. It keeps in memory one key for
// each berth request of a committed booking that did not get its first choice.
func (s *Snapshot) IterateBookings(ctx context.Context) iter.Seq2[StoredBooking, error] {
	return func(yield func(StoredBooking, error) bool) {
		fallbacks, err := s.readFallbacks(ctx)
		if err != nil {
			yield(StoredBooking{}, err)
			return
		}
		for record, err := range s.Scan(ctx, GetBookingKey("")) {
			var stored StoredBooking
			if err == nil {
				stored, err = joinFallbacks(record, fallbacks)
			}
			if err == nil && (stored.Status == StatusAbsent || stored.IsArchived) {
				continue
			}
			if !yield(stored, err) || err != nil {
				return
			}
		}
	}
}

// readFallbacks returns the index of the choice in each fallback record.
func (s *Snapshot) readFallbacks(ctx context.Context) (map[fencetx.Key]byte, error) {
	fallbacks := map[fencetx.Key]byte{}
	for _, site := range s.sites {
		for record, err := range s.Scan(ctx, fencetx.Key{Site: site, Name: fallbackPrefix}) {
			if err != nil {
				return nil, err
			}
			if len(record.Value) != 1 {
				return nil, newFallbackError(record.Key, record.Value)
			}
			fallbacks[record.Key] = record.Value[0]
		}
	}
	return fallbacks, nil
}

// joinFallbacks decodes a booking's record and sets the windows that it holds.
func joinFallbacks(record fencetx.Record, fallbacks map[fencetx.Key]byte) (StoredBooking, error) {
	stored, err := decodeBookingRecord(strings.TrimPrefix(record.Key.Name, bookingPrefix), string(record.Value))
	if err != nil || !stored.Status.IsActive() {
		return stored, err
	}
	for index, request := range stored.Booking.Berths {
		key := getFallbackKey(stored.Booking.ID, index, request.Choices)
		choice := fallbacks[key]
		if int(choice) >= len(request.Choices) {
			return StoredBooking{}, newFallbackError(key, []byte{choice})
		}
		stored.Berths = append(stored.Berths, request.Choices[choice])
	}
	return stored, nil
}

func newFallbackError(key fencetx.Key, value []byte) error {
	return newInvalidError("fallback record %q has the value %v, which is not the index of a choice", key.Name, value)
}
