package main

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
)

const (
	feedWait    = 10 * time.Second
	pageTimeout = time.Minute
	retryDelay  = 200 * time.Millisecond
)

//go:embed schema.sql
var schema string

const (
	reverseStatement = `WITH reversed AS (DELETE FROM billed_booking WHERE booking_id = $1 RETURNING *)
		INSERT INTO invoice_line (booking_id, site, account, amount, commit_time) SELECT booking_id, site, account, -amount, $2 FROM reversed`
	billStatement = `WITH billed AS (INSERT INTO billed_booking VALUES ($1, $3, $4, $5) RETURNING *)
		INSERT INTO invoice_line (booking_id, site, account, amount, commit_time) SELECT booking_id, site, account, amount, $2 FROM billed`
)

// escapeText keeps distinct IDs distinct. An ID may contain NUL, which PostgreSQL's text cannot.
var escapeText = strings.NewReplacer(`\`, `\\`, "\x00", `\0`).Replace

// createSchema refuses another partitionCount than the first, because a new partition would start at the oldest change.
func createSchema(ctx context.Context, database *pgxpool.Pool, partitionCount uint32) error {
	return pgx.BeginFunc(ctx, database, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, schema); err != nil {
			return err
		}
		var storedCount uint32
		if err := tx.QueryRow(ctx, "SELECT count(*) FROM feed_cursor").Scan(&storedCount); err != nil {
			return err
		}
		if storedCount != 0 && storedCount != partitionCount {
			return fmt.Errorf("-partitions is %d, but the database has cursors for %d", partitionCount, storedCount)
		}
		_, err := tx.Exec(ctx, "INSERT INTO feed_cursor SELECT generate_series(0, $1 - 1), '' ON CONFLICT DO NOTHING", partitionCount)
		return err
	})
}

// consumer bills one partition, which has all changes of its bookings.
type consumer struct {
	client                    *freight.Client
	database                  *pgxpool.Pool
	partition, partitionCount uint32
}

func (c *consumer) consumeFeed(ctx context.Context) error {
	for {
		err := c.consumePage(ctx)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, fencetx.ErrCursorExpired), errors.Is(err, fencetx.ErrCursorInvalid):
			return fmt.Errorf("partition %d needs a reconciliation with an export: %w", c.partition, err)
		case errors.Is(err, fencetx.ErrUnauthenticated), errors.Is(err, fencetx.ErrPermissionDenied):
			return err
		case err != nil:
			slog.Warn("a page failed and is retried", "partition", c.partition, "error", err)
			time.Sleep(retryDelay)
		}
	}
}

// consumePage reads the cursor anew, which also resolves a database commit whose outcome was unknown.
func (c *consumer) consumePage(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	request := fencetx.FeedRequest{Partition: c.partition, PartitionCount: c.partitionCount, Wait: feedWait}
	err := c.database.QueryRow(ctx, "SELECT cursor FROM feed_cursor WHERE partition = $1", c.partition).Scan(&request.Cursor)
	if err != nil {
		return err
	}
	page, err := c.client.ReadChanges(ctx, request)
	if err != nil {
		return err
	}
	return pgx.BeginFunc(ctx, c.database, func(tx pgx.Tx) error {
		result, err := tx.Exec(ctx, "UPDATE feed_cursor SET cursor = $1 WHERE partition = $2 AND cursor = $3", page.Cursor, c.partition, request.Cursor)
		if err != nil || result.RowsAffected() == 0 {
			return err // Without a match, another copy of the command has advanced the cursor.
		}
		return tx.SendBatch(ctx, buildLines(page.Changes)).Close()
	})
}

// buildLines reverses what each changed booking was billed, and bills its new payment. A reservation is billed at its confirmation.
func buildLines(changes []freight.Change) *pgx.Batch {
	batch := &pgx.Batch{}
	for _, change := range changes {
		bookingID, payment := escapeText(change.Booking.ID), change.Booking.Payment
		batch.Queue(reverseStatement, bookingID, change.Time)
		if change.Status == freight.StatusCommitted && payment.Amount != 0 {
			batch.Queue(billStatement, bookingID, change.Time, escapeText(payment.Site), escapeText(payment.Account), payment.Amount)
		}
	}
	return batch
}
