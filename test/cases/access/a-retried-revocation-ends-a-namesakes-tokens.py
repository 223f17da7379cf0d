"""docs/reference/clients.md: with `Turntable-Revision`, which the command sends, a token is revoked "only if its name has not changed hands since".
docs/security.md: `--made revoke` covers every token that has had the name only "after the token has gone".

The token `provisioner` makes the depots' tokens, and is rotated: revoked, and made again. The new one is stolen, and is revoked with `--made revoke`.
That spares the depots, which is the control. But if the answer is lost, the command's own retry finds the name free, and revokes them all."""
import socket
import threading
import urllib.parse

from harness import Cluster, expect, main


def lossy_link(c):
    """Returns a URL of the first node that hangs up in place of passing on the answer to the first DELETE."""
    listener, node, lost = socket.create_server(("127.0.0.1", 0)), urllib.parse.urlsplit(c.url()), []

    def pump(source, sink):
        try:
            while (data := source.recv(65536)) and source not in lost:
                if data.startswith(b"DELETE") and not lost:
                    lost.append(sink)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def serve():
        while True:
            near, far = listener.accept()[0], socket.create_connection((node.hostname, node.port))
            for ends in (near, far), (far, near):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def play(lossy):
    c = Cluster("--nodes 1")
    earlier = c.new_token("provisioner", "admin")
    for n in range(5):
        c.call("POST", "/v1/tokens", {"name": f"depot-{n}", "right": "append"}, token=earlier).ok()
    c.call("DELETE", "/v1/tokens/provisioner").ok()
    c.call("POST", "/v1/tokens", {"name": "thief", "right": "read"}, token=c.new_token("provisioner", "admin")).ok()
    done = c.cli("token", "revoke", "provisioner", "--made", "revoke", "--url", lossy_link(c) if lossy else c.url(), "--token", c.token)
    print(done.stdout, done.stderr, done.returncode)
    left = [token["name"] for token in c.call("GET", "/v1/tokens").ok().json()["tokens"]]
    c.down()
    assert "thief" not in left
    return left


def case():
    spared, left = play(lossy=False), play(lossy=True)
    expect(left == spared, f"after one lost answer, the command also revoked {len(spared) - len(left)} tokens that an earlier token of that name had made")


main(case)
