"""TLS sessions, on a real cluster."""

import ssl

import pytest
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


@pytest.mark.parametrize("is_known, code", [(True, "body_too_large"), (False, "unauthorized")])
def test_a_refusal_is_read_although_the_node_hangs_up_on_the_body(secure_cluster, tmp_path, is_known, code):
    url = next(p["url"] for p in secure_cluster["processes"] if p["role"] == "node")
    db = turntable.Client(url, secure_cluster["token"] if is_known else "wrong", retry_for=20, ca_file=str(tmp_path / "certs/ca.pem"))
    with pytest.raises(turntable.Refused) as refusal:
        db._nodes.request("POST", "/v1/tables/scans/rows", {"Content-Type": "application/x-ndjson"}, b" " * (120 << 20), {"key": "k"})
    assert refusal.value.code == code
