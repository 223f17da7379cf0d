"""Cuts a member of the catalog from the others. They all dial from 127.0.0.1, so a cut by address would meet no packet."""
import re
import subprocess
import threading


def _nft(script):
    return subprocess.run(["nft", "-f", "-"], input=script + "\n", text=True, check=True, stdout=subprocess.PIPE).stdout


def cut_member(cluster, member, verdict="drop"):
    """Returns a function that heals the cut, and returns how many packets it has met."""
    endpoints = zip(cluster.names("catalog"), cluster.info["catalog"]["endpoints"], strict=True)
    ports = {name: str(int(url.rpartition(":")[2]) + 1) for name, url in endpoints}

    def dialled_by(names):
        """Returns the local ports of their links to peers."""
        pids = [f"pid={cluster.parts[name]['pid']}," for name in names]
        links = subprocess.check_output(["ss", "-Htnp", " or ".join(f"dport = :{port}" for port in ports.values())], text=True).splitlines()
        return [link.split()[3].rpartition(":")[2] for link in links if any(pid in link for pid in pids)]

    def rule(text):
        _nft(f"add rule ip member input {text}")

    # A new link waits until it is known to be another member's, and gets through with its second SYN.
    _nft("table ip member { set others { type inet_service; }; chain input { type filter hook input priority 0; }; }")
    peers, host = ", ".join(ports.values()), cluster.parts[member]["host"]
    rule(f"ip daddr {host} tcp dport {ports[member]} counter {verdict}")
    rule(f"ip saddr {host} tcp sport {ports[member]} tcp flags & rst == 0 counter {verdict}")
    rule(f"tcp dport {{ {peers} }} tcp flags syn tcp sport != @others drop")
    if own := ", ".join(dialled_by([member])):
        rule(f"tcp sport {{ {own} }} tcp dport {{ {peers} }} counter {verdict}")
        rule(f"tcp dport {{ {own} }} tcp sport {{ {peers} }} tcp flags & rst == 0 counter {verdict}")
    over = threading.Event()

    def admit_others():
        while not over.wait(0.3):
            if found := dialled_by(ports.keys() - {member}):
                _nft(f"add element ip member others {{ {', '.join(found)} }}")

    admitting = threading.Thread(target=admit_others, daemon=True)
    admitting.start()

    def heal():
        over.set()
        admitting.join()
        counts = re.findall(r"counter packets (\d+)", _nft("list table ip member"))
        _nft("delete table ip member")
        return sum(map(int, counts))

    return heal
