"""Sends Connect calls with JSON bodies, and polls until they succeed."""

import http.client
import json
import time


class CallError(Exception):
    def __init__(self, code, message, is_refused=False):
        super().__init__(f"{code}: {message}")
        self.code, self.is_refused = code, is_refused


def send_single_request(connection, method, path, body=None, headers=None):
    """Returns the response and its body, and closes connection."""
    try:
        connection.request(method, path, body, {"Content-Type": "application/json", **(headers or {})})
        response = connection.getresponse()
        return response, response.read()
    except (OSError, http.client.HTTPException) as error:
        raise CallError("transport", repr(error), isinstance(error, ConnectionRefusedError)) from error
    finally:
        connection.close()


def decode_response(response, body):
    """Returns the message in body, or raises its CallError."""
    if response.status != 200:
        error = json.loads(body) if body.startswith(b"{") else {}
        raise CallError(error.get("code", response.status), error.get("message"), response.getheader("Sheaf-Outcome") == "refused")
    return json.loads(body)


def wait_until(predicate, timeout_s, interval_s=0.05):
    """Returns whether predicate held within timeout_s. A CallError counts as false."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        try:
            if predicate():
                return True
        except CallError:
            pass
        time.sleep(interval_s)
    return False
