"""Books slots on a voyage with stock grpcio. docs/guides/python.md has the commands."""

import argparse
import contextlib
import itertools
import os
import random
import sys
import time
from pathlib import Path

import grpc
from fencetx.freight.v1 import freight_pb2, freight_pb2_grpc

ATTEMPT_TIMEOUT_SECONDS = 5
MAX_BACKOFF_SECONDS = 1
EXIT_FAILED, EXIT_REJECTED, EXIT_OUTCOME_UNKNOWN = 1, 4, 5
# The encoding of fencetx.v1.Error.reason, which spares the example the stubs of that message and of google.rpc.Status.
EXPIRED_REASON_FIELD = b"\x12\x0aid_expired"
OVERSUBSCRIBED_REASON_FIELD = b"\x12\x0eoversubscribed"


class OutcomeUnknownError(Exception):
    """The request may have committed, or may yet commit."""


def open_channel(address, ca_file, token_file):
    """Returns a channel with TLS and a token or, without ca_file, one for a development cluster."""
    if ca_file is None:
        return grpc.insecure_channel(address)
    credentials = grpc.composite_channel_credentials(
        grpc.ssl_channel_credentials(ca_file.read_bytes()),
        grpc.access_token_call_credentials(token_file.read_text().strip()),
    )
    return grpc.secure_channel(address, credentials)


def call_with_retries(methods, request, timeout_seconds):
    """Sends an idempotent request to each of methods in turn, until it has a response or a final error."""
    deadline = time.monotonic() + timeout_seconds
    may_have_committed = False
    backoff_seconds = 0.01
    for method in itertools.cycle(methods):
        try:
            return method(request, timeout=min(ATTEMPT_TIMEOUT_SECONDS, deadline - time.monotonic()))
        except grpc.RpcError as error:
            trailers = dict(error.trailing_metadata() or ())
            # An error without a retry class comes from the transport, so the node may have run the request.
            retry_class = trailers.get("fencetx-retry-class", "after_outcome_query")
            # A proxy may have sent two copies, and a conflict or an overload then describes only the second.
            may_have_committed |= retry_class != "never"
            # The reason is in the error's detail. An ID whose record was freed may have committed long ago.
            details = trailers.get("grpc-status-details-bin", b"")
            may_have_committed |= EXPIRED_REASON_FIELD in details
            # Retries would multiply the load of a record that has far more requests than stock.
            is_final = retry_class == "never" or OVERSUBSCRIBED_REASON_FIELD in details
            delay_seconds = int(trailers.get("fencetx-retry-after-ms", 0)) / 1000 + random.uniform(0, backoff_seconds)
            if is_final or time.monotonic() + delay_seconds >= deadline:
                if may_have_committed:
                    raise OutcomeUnknownError(error.details()) from error
                raise
        time.sleep(delay_seconds)
        backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)


def print_line(text, file=sys.stdout):
    """Prints text if it can. An exception here would replace the booking's exit code with 1."""
    with contextlib.suppress(OSError, AttributeError):
        os.write(file.fileno(), f"{text}\n".encode(file.encoding, "backslashreplace"))


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("booking_id")
    parser.add_argument("site")
    parser.add_argument("voyage")
    parser.add_argument("count", type=int)
    parser.add_argument("--address", action="append", required=True, help="HOST:PORT of a node; repeatable")
    parser.add_argument("--ca-file", type=Path)
    parser.add_argument("--token-file", type=Path)
    parser.add_argument("--timeout", type=float, default=30, help="seconds for all attempts")
    arguments = parser.parse_args()
    if (arguments.ca_file is None) != (arguments.token_file is None):
        parser.error("--ca-file and --token-file must be given together")
    return arguments


def main():
    arguments = parse_arguments()
    channels = [open_channel(address, arguments.ca_file, arguments.token_file) for address in arguments.address]
    methods = [freight_pb2_grpc.FreightServiceStub(channel).Book for channel in channels]
    slots = freight_pb2.SlotRequest(site=arguments.site, voyage=arguments.voyage, count=arguments.count)
    request = freight_pb2.BookRequest(booking=freight_pb2.Booking(id=arguments.booking_id, slots=[slots]))
    try:
        response = call_with_retries(methods, request, arguments.timeout)
    except OutcomeUnknownError as error:
        print_line(f"outcome unknown; repeat booking {arguments.booking_id} unchanged: {error}", file=sys.stderr)
        return EXIT_OUTCOME_UNKNOWN
    except grpc.RpcError as error:
        print_line(f"not booked: {error.details()}", file=sys.stderr)
        return EXIT_FAILED
    status = freight_pb2.BookingStatus.Name(response.status).removeprefix("BOOKING_STATUS_").lower()
    print_line(f"booking {arguments.booking_id}: {status}{' (repeat)' if response.is_repeat else ''}")
    if response.status == freight_pb2.BOOKING_STATUS_REJECTED:
        print_line(f"{freight_pb2.RejectionCause.Name(response.rejection.cause)}: {response.reason}")
        return EXIT_REJECTED
    return 0


if __name__ == "__main__":
    sys.exit(main())
