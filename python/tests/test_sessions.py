"""TLS sessions, on a real cluster."""

import ssl

import turntable


def test_a_session_from_one_node_is_resumed_at_the_others(secure_cluster, tmp_path, monkeypatch):
    resumed, handshake = [], ssl.SSLSocket.do_handshake

    def noting(socket, *args):
        handshake(socket, *args)
        resumed.append((socket.getpeername(), socket.session_reused))

    monkeypatch.setattr(ssl.SSLSocket, "do_handshake", noting)
    with turntable.Client.local(tmp_path) as db:
        db.tables()
        resumed.clear()
        for _ in range(12):
            db.close()
            db.tables()
    assert len({node for node, _ in resumed}) > 1
    assert all(reused for _, reused in resumed)
