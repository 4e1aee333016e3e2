"""Halls of several hosts: who may do what."""

import http.client
import json
import shutil
import socket
import ssl
import subprocess
from contextlib import closing
from pathlib import Path
from urllib.parse import urlsplit

import device_halls
import expect
from device_halls import CAMERA, MOTOR, SERVERS

from trainline_check.rig import viewers
from trainline_check.rig.client import Client
from trainline_check.rig.network import HOME
from trainline_check.rig.waiting import wait_for

NODE, METRICS, ETCD, ETCD_PEER, NATS, CONSOLE, ETCD_RELAY = range(7)
DEVICES = f"""
[[devices]]
name = "{MOTOR}"
class = "motor"

[[devices]]
name = "{CAMERA}"
class = "camera"
"""


def configure(rig, devices=False):
    """A hall in which builder-0 has a host of its own."""
    spec = device_halls.spec(rig, DEVICES) if devices else rig.spec()
    hall = rig.configure(spec, apart=["builder-0"], folder='hall "é" $HOME')
    if devices:
        servers = "".join(f'{server} = "{HOME}"\n' for server in SERVERS)
        config = hall.cli.config
        config.write_text(config.read_text().replace("[hosts]\n", "[hosts]\n" + servers))
    return hall


def start(rig, devices=False):
    hall = configure(rig, devices)
    hall.start()
    if devices:
        hall.revive(*SERVERS)
    return hall


def machine(hall, name, *ranks):
    """The command line of a machine that has the configuration and these ranks' secrets."""
    folder = hall.folder.parent / name
    folder.mkdir()
    for rank in ranks:
        shutil.copytree(hall.folder / "secrets" / rank, folder / "secrets" / rank)
    cli = Client(Path(shutil.copy(hall.cli.config, folder)))
    cli.env = hall.cli.env  # So that what it starts ends with the hall.
    return cli


def port(hall, node, service):
    return hall.cli.status()[node]["ports"][service]


def tls(hall, rank=None):
    context = ssl.create_default_context(cafile=hall.folder / "secrets/observer/node.crt")
    if rank:
        folder = hall.folder / "secrets" / rank
        context.load_cert_chain(folder / f"{rank}.crt", folder / "key.pem")
    return context


def ask(number, path, context=None, body=None, headers=None):
    """The response of one of the hall's HTTP servers, or None if it would not talk."""
    if context:
        connection = http.client.HTTPSConnection(HOME, number, context=context, timeout=20)
    else:
        connection = http.client.HTTPConnection(HOME, number, timeout=20)
    headers = {"Content-Type": "application/json", **(headers or {})}
    with closing(connection):
        try:
            text = None if body is None else json.dumps(body)
            connection.request("GET" if body is None else "POST", path, text, headers)
            response = connection.getresponse()
            response.text = response.read().decode()
        except (ssl.SSLError, ConnectionError, http.client.BadStatusLine):
            return None
    return response


def test_a_hall_on_one_machine_listens_on_loopback_and_has_no_secrets(rig):
    hall = device_halls.start(rig, DEVICES)[0]
    ports = {number for node in hall.cli.status().values() for number in node["ports"]}

    def listeners():
        rows = subprocess.check_output(["ss", "-Hltn"], text=True).splitlines()
        found = [row.split()[3].rsplit(":", 1) for row in rows]
        hosts = [host for host, number in found if int(number) in ports]
        return hosts if len(hosts) >= len(ports) else None

    assert set(wait_for("every port to be open", listeners)) == {"127.0.0.1"}
    assert not (hall.folder / "secrets").exists()


def test_init_keeps_each_key_private_and_in_one_folder(tmp_path):
    cli = Client(tmp_path / "hall.toml")
    cli("init", "--hosts", "a,b,c").ok()
    files = {file: file.read_text() for file in (tmp_path / "secrets").glob("*/*")}
    keys = {file.parent.name: text for file, text in files.items() if "PRIVATE KEY" in text}
    assert sum(text.count("BEGIN PRIVATE KEY") for text in files.values()) == 3
    assert set(keys) == {"node", "operator", "observer"} and len(set(keys.values())) == 3
    assert {file.stat().st_mode & 0o777 for file in files} == {0o600}
    assert {file.parent.stat().st_mode & 0o777 for file in files} == {0o700}

    cli("init", "--secrets").ok()
    cli("init", "--hosts", "a,b,c,d", "--force").ok()
    assert files == {file: file.read_text() for file in files}


def test_an_observer_only_looks_and_an_operator_acts(rig):
    hall = start(rig, devices=True)
    operator, observer = machine(hall, "desk", "operator"), machine(hall, "guest", "observer")
    run = operator("run", "start", "--trains", 5, "--wait").lines()[0]["run"]
    operator("set", MOTOR, "targetPosition", 1).ok()
    endless = operator("run", "start").one()["run"]

    for change in (
        ("run", "stop"),
        ("run", "start"),
        ("run", "delete", run, "--yes"),
        ("tune", "--hit", 7),
        ("reload",),
        ("drain", "builder-1"),
        ("set", MOTOR, "targetPosition", 2),
        ("call", MOTOR, "stop"),
    ):
        reply = observer(*change)
        assert (reply.code, "only operators" in reply.err) == (1, True), reply
    assert [(r["run"], r["last_train"] is None) for r in observer("run", "list").lines()] == [
        (run, False),
        (endless, True),
    ]
    assert {node["state"] for node in observer.status().values()} == {"up"}
    assert [row["outcome"] for row in observer("ledger", run).lines()] == ["complete"] * 5
    observer("fetch", run, rig.folder / "fetched").ok()
    observer("verify", run).ok()
    assert observer("get", MOTOR, "targetPosition").one()["value"] == 1
    with subprocess.Popen(observer.argv("watch", MOTOR), stdout=subprocess.PIPE) as watch:
        try:
            assert "value" in json.loads(watch.stdout.readline())
        finally:
            watch.kill()
    operator("call", CAMERA, "start").ok()
    wait_for("an image", lambda: observer("image", CAMERA, rig.folder / "a.pgm").code == 0 or None)
    observer("live", "--trains", 1).ok()

    operator("tune", "--hit", 7).ok()
    operator("run", "stop").ok()
    operator("run", "delete", run, "--yes").ok()


def test_a_machine_without_secrets_is_told_what_to_copy(rig):
    hall = configure(rig)
    hall.revive(*(node for node in hall.spec.nodes() if node != "builder-1"))
    bare = machine(hall, "bare")
    for command in (["status"], ["run", "list"], ["up", "builder-1", "--detach"]):
        reply = bare(*command)
        assert reply.code == 2 and f"into {bare.config.parent}/secrets/" in reply.err, reply
    assert "Copy the folder `node`" in reply.err
    assert not (bare.config.parent / "secrets").exists()
    reply = machine(hall, "desk", "operator")("node", "builder-1")
    assert reply.code == 2 and "Copy the folder `node`" in reply.err


def test_nodes_that_start_at_once_in_a_shared_folder_agree_on_secrets(rig):
    hall = configure(rig)
    assert {node["state"] for node in hall.cli.status().values()} == {"down"}
    hall.launch(*hall.spec.nodes())
    hall.await_up()
    assert [folder.name for folder in hall.folder.glob("secrets*")] == ["secrets"]


def test_a_hall_that_is_split_by_its_secrets_says_so(rig):
    hall = configure(rig)
    hall.revive(*(node for node in hall.spec.nodes() if node != "builder-1"))
    other = machine(hall, "other")
    other("init", "--secrets").ok()
    other("up", "builder-1", "--detach")

    for cli, insider, outsider in (
        (hall.cli, "control-0", "builder-1"),
        (other, "builder-1", "control-0"),
    ):
        wait_for(
            f"{insider} to warn",
            lambda c=cli, n=insider: "hall is split" in str(c.status()[n]["warnings"]) or None,
        )
        assert "secrets differ" in str(cli.status()[outsider]["warnings"])
        assert "secrets differ" in (cli.config.parent / "data" / insider / "node.log").read_text()
    reply = other("run", "start", "--trains", 1)
    assert reply.code == 3 and "secrets differ" in reply.err
    assert hall.cli("run", "list").lines() == []


def test_runs_outlast_a_change_of_secrets_and_old_ones_are_refused(rig):
    hall = start(rig)
    run = hall.record("--trains", 5)
    run.wait()
    former = machine(hall, "former", "operator")
    hall.kill_everything()
    shutil.rmtree(hall.folder / "secrets")
    hall.cli("init", "--secrets").ok()
    hall.start()
    expect.flawless(hall, run)
    for code, *words in (
        (3, "run", "delete", run.run, "--yes"),
        (3, "drain", "builder-1"),
        (3, "drain", "builder-1", "--cancel"),
        (1, "reload"),
    ):
        reply = former(*words)
        assert reply.code == code, reply
        assert "secrets differ" in (reply.err if code == 3 else reply.text), reply


def test_etcd_admits_only_nodes_and_metrics_any_rank(rig):
    hall = start(rig)
    ports = hall.cli.status()["control-0"]["ports"]
    assert ask(ports[ETCD], "/version", tls(hall, "node")) is None  # It is on loopback.
    for service, path, ranks in (
        (ETCD_RELAY, "/v3/cluster/member/list", {"node"}),
        (ETCD_PEER, "/members", {"node"}),
        (METRICS, "/metrics", {"node", "operator", "observer"}),
    ):
        assert ask(ports[service], path) is None
        for rank in (None, "observer", "operator", "node"):
            body = {} if service == ETCD_RELAY else None
            response = ask(ports[service], path, tls(hall, rank), body)
            assert (response and response.status) == (200 if rank in ranks else None), (path, rank)


def tell_broker(hall, rank, line):
    """The first thing that NATS says after `line`, which is PONG if it has no objection."""
    with socket.create_connection((HOME, port(hall, "control-0", NATS)), 20) as plain:
        assert json.loads(plain.makefile().readline().removeprefix("INFO"))["tls_required"]
        try:
            with tls(hall, rank).wrap_socket(plain, server_hostname=HOME) as secure:
                secure.sendall(f'CONNECT {{"verbose":false}}\r\n{line}\r\nPING\r\n'.encode())
                return secure.makefile().readline().strip()
        except (ssl.SSLError, ConnectionError):
            return ""


def test_the_brokers_keep_each_rank_to_its_subjects(rig):
    hall = start(rig)
    assert tell_broker(hall, None, "PING") == ""
    for everything in (">", "trainline.*.*"):
        assert "Permissions Violation" in tell_broker(hall, "observer", f"SUB {everything} 1")
    for rank, may_publish, may_subscribe in (
        ("observer", "question", "view"),
        ("operator", "command", "data"),
    ):
        for channel in ("question", "view", "command", "data"):
            for line, allowed in (
                (f"PUB trainline.{channel}.x 0\r\n", may_publish),
                (f"SUB trainline.{channel}.x 1", may_subscribe),
            ):
                answer = tell_broker(hall, rank, line)
                assert ("PONG" if channel == allowed else "Permissions Violation") in answer, line


def test_the_console_needs_a_ticket_and_obeys_only_operators(rig):
    hall = start(rig)
    number, browser = port(hall, "control-0", CONSOLE), tls(hall)
    assert wait_for("the console", lambda: ask(number, "/", browser)).status == 401
    assert ask(number, "/") is None

    def log_in(cli):
        url = urlsplit(cli("console").lines()[0]["login_url"])
        cookie = ask(number, f"{url.path}?{url.query}", browser).getheader("Set-Cookie")
        return cookie and {"Cookie": "other=1; " + cookie.split(";")[0]}

    def start_run(headers):
        return ask(number, "/api/run/start", browser, {"trains": 1}, headers).status

    stranger = machine(hall, "stranger")
    stranger("init", "--secrets").ok()
    assert log_in(stranger) is None
    observer = log_in(machine(hall, "guest", "observer"))
    operator = log_in(machine(hall, "desk", "operator"))
    assert ask(number, "/", browser, headers=observer).status == 200
    assert start_run({}) == 401
    assert start_run(observer) == 403
    assert start_run({"Cookie": observer["Cookie"].replace("observer", "operator")}) == 401
    assert start_run({**operator, "Origin": "https://elsewhere.example"}) == 403
    assert hall.cli("run", "list").lines() == []
    assert start_run(operator) == 200

    upgrade = {"Connection": "Upgrade", "Upgrade": "websocket", "Sec-WebSocket-Version": "13"}
    upgrade["Sec-WebSocket-Key"] = "A" * 22 + "=="
    assert ask(number, "/api/live", browser, headers=upgrade).status == 401
    assert ask(number, "/api/live", browser, headers=upgrade | observer).status == 101

    secrets = [operator["Cookie"].rsplit(".")[-1]]
    secrets += [key.read_text().splitlines()[2] for key in hall.folder.rglob("*key*")]
    said = [log.read_text() for log in hall.folder.rglob("*.log")]
    said += [Path(f"/proc/{process.pid}/cmdline").read_text() for process in hall.processes()]
    assert not [secret for secret in secrets for text in said if secret in text]


def test_a_browser_logs_in_and_gets_live_figures(rig):
    hall = start(rig)
    wait_for("the console", lambda: ask(port(hall, "control-0", CONSOLE), "/", tls(hall)))
    console = machine(hall, "guest", "observer")("console").lines()[0]
    with viewers.browser_page(ignore_https_errors=True) as page:
        assert page.goto(console["url"]).status == 401
        frames = []
        page.on("websocket", lambda live: live.on("framereceived", lambda it: frames.append(it)))
        assert page.goto(console["login_url"]).status == 200
        assert page.url == console["url"]
        wait_for("a message", lambda: page.wait_for_timeout(50) or frames or None)
