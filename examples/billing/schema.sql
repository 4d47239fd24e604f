-- Serializes the processes that start together.
SELECT pg_advisory_xact_lock(hashtext('fencetx billing schema'));

CREATE TABLE IF NOT EXISTS feed_cursor (
    partition integer PRIMARY KEY,
    cursor    text NOT NULL
);

-- The payment of each booking that is billed and not reversed.
CREATE TABLE IF NOT EXISTS billed_booking (
    booking_id text PRIMARY KEY,
    site       text NOT NULL,
    account    text NOT NULL,
    amount     bigint NOT NULL
);

-- A negative amount reverses an earlier line. Nothing in this table prevents a duplicate: the cursor does.
CREATE TABLE IF NOT EXISTS invoice_line (
    line_id     bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    booking_id  text NOT NULL,
    site        text NOT NULL,
    account     text NOT NULL,
    amount      bigint NOT NULL,
    commit_time timestamptz NOT NULL
);
