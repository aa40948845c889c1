"""Killing and freezing. Whatever is down at the end of an episode is started again."""

import contextlib
import os
import signal
import subprocess
import time

from faults.history import now
from faults.rig.episode import fault

SECONDS_TO_LEAVE = 60
SECONDS_TO_TAKE_OVER = 10


def kill(episode, nodes):
    episode.note("killed", *(node.name for node in nodes[:20]))
    for node in nodes:
        node.signal(signal.SIGKILL)
    episode.struck = episode.struck or now()
    episode.cluster.kill(nodes)


def freeze(episode, nodes):
    episode.note("frozen", *(node.name for node in nodes[:20]))
    for node in nodes:
        node.signal(signal.SIGSTOP)
        episode.repairs.callback(node.signal, signal.SIGCONT)


def _busy_workers(episode):
    """From outside a lead looks like a leaf, but in these deep trees most busy workers are both."""
    workers = [node for node in episode.cluster.workers if node.process]
    workers = episode.random.sample(workers, min(len(workers), 40))
    before = {node: node.cpu_nanoseconds() for node in workers}
    time.sleep(0.01)
    workers.sort(key=lambda node: before[node] - node.cpu_nanoseconds())
    return workers[:episode.random.randint(1, 2)]


def _register(victims, choose, survivable):
    for verb, harm in (("kill", kill), ("freeze", freeze)):
        fault(f"{verb}-{victims}", survivable=survivable)(
            lambda episode, harm=harm: harm(episode, choose(episode)))


_register("busy-workers", _busy_workers, True)
_register("10%-of-workers", lambda episode: episode.share_of_workers(0.1), True)
_register("70%-of-workers", lambda episode: episode.share_of_workers(0.7), True)
_register("all-workers", lambda episode: episode.cluster.workers, False)
_register("driver", lambda episode: [episode.driver], True)
_register("leader-node", lambda episode: [episode.leader], True)
_register("two-control-nodes", lambda episode: episode.random.sample(episode.cluster.controls, 2),
          False)
_register("all-control-nodes", lambda episode: episode.cluster.controls, False)
_register("everything", lambda episode: episode.cluster.nodes, False)


def _signal_process(pid, number):
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


def _register_process(name, choose, program):
    """One process of a control node, while the others run on."""
    def inject(episode, number):
        node = choose(episode)
        pid = node.process and (node.server(program) if program else node.process.pid)
        if pid:
            episode.note("signalled", f"{node.name}'s {program or 'own process'}")
            _signal_process(pid, number)
            episode.repairs.callback(node.signal, signal.SIGCONT)

    fault(f"freeze-{name}", survivable=True)(lambda episode: inject(episode, signal.SIGSTOP))
    if program:
        fault(f"kill-{name}", survivable=True)(lambda episode: inject(episode, signal.SIGKILL))


_register_process("etcd-leader", lambda episode: episode.leader, "etcd")
_register_process("nats-server", lambda episode: episode.any_control(), "nats-server")
_register_process("driver-process", lambda episode: episode.driver, None)


@fault("freeze-driver-and-cancel")
def wake_a_driver_whose_job_is_over(episode):
    freeze(episode, [episode.driver])
    episode.struck = episode.struck or now()
    for node, control in enumerate(episode.cluster.controls):
        if control is not episode.driver:
            episode.analyst.call("POST", f"/v1/jobs/{episode.job['id']}/cancel", node=node)


def _next_driver(episode, last):
    """None if the target has ended, or nobody is seen to take it over."""
    others = [number for number, node in enumerate(episode.cluster.controls) if node is not last]
    deadline = now() + SECONDS_TO_TAKE_OVER
    while now() < deadline:
        job = episode.analyst.call("GET", f"/v1/jobs/{episode.job['id']}?wait=0.02",
                                   node=episode.random.choice(others)).get("answer", {})
        if "ended" in job:
            return None
        for number in others:
            if episode.cluster.controls[number].name == job.get("driver"):
                return episode.cluster.controls[number]
        time.sleep(0.01)
    return None


def _register_pursuit(verb, harm):
    @fault(f"{verb}-each-driver", drawn=False)
    def inject_where_the_job_runs(episode):
        """Two crashes fail a job. These are no crashes, so any number of them must not."""
        driver = episode.driver
        for _ in range(4):
            harm(episode, [driver])
            episode.struck = episode.struck or now()
            heir = _next_driver(episode, driver)
            driver.signal(signal.SIGCONT)
            episode.cluster.start([driver])
            if not heir:
                return
            driver = heir


_register_pursuit("kill", kill)
_register_pursuit("freeze", freeze)


@fault("stutter")
def wake_nodes_while_they_are_being_replaced(episode):
    for _ in range(3):
        nodes = [episode.any_control(), *episode.share_of_workers(0.3)]
        freeze(episode, nodes)
        episode.struck = episode.struck or now()
        time.sleep(episode.random.uniform(0.3, 1.3))
        for node in nodes:
            node.signal(signal.SIGCONT)


@fault("worker-churn", survivable=True)
def kill_random_workers_again_and_again(episode):
    for _ in range(12):
        workers = episode.share_of_workers(0.1)
        kill(episode, workers)
        episode.cluster.start(workers)
        time.sleep(episode.random.uniform(0, 0.3))


@fault("terminate-workers", survivable=True)
def ask_workers_to_leave(episode):
    workers = [node for node in episode.share_of_workers(0.5) if node.process]
    for node in workers:
        node.signal(signal.SIGTERM)
        node.signal(signal.SIGCONT)
    episode.struck = episode.struck or now()
    for node in workers:
        try:
            node.process.wait(SECONDS_TO_LEAVE)
        except subprocess.TimeoutExpired:
            episode.analyst.target.recorder.write("stall", what=f"{node.name} ignored SIGTERM.")
        else:
            _record_an_unclean_exit(episode, node)
    episode.cluster.kill(workers)


def _record_an_unclean_exit(episode, node):
    status = node.process.returncode
    # One that another fault has only just restarted may not have set its handler yet.
    too_young = status == -signal.SIGTERM and "killed" in episode.notes
    if status != 0 and not too_young:
        episode.analyst.target.recorder.write("exit", node=node.name, status=status,
                                              disk_full="disk_full" in episode.notes and status > 0)
