"""Connections to a gateway that stops answering."""

import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

import veclog

EMPTY_SETTINGS_FRAME = bytes.fromhex("000000040000000000")
SETTINGS_ACKNOWLEDGEMENT_FRAME = bytes.fromhex("000000040100000000")


def test_silent_connection_to_the_only_address_is_replaced() -> None:
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        ThreadPoolExecutor(1) as executor,
        veclog.Client(f"127.0.0.1:{listener.getsockname()[1]}", timeout=120) as client,
    ):
        listener.settimeout(45)
        executor.submit(client.list_collections)
        with listener.accept()[0] as silent:
            silent.sendall(EMPTY_SETTINGS_FRAME + SETTINGS_ACKNOWLEDGEMENT_FRAME)
            try:
                listener.accept()[0].close()
            except TimeoutError:
                pytest.fail("the client did not open a second connection")
