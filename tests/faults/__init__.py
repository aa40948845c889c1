"""Faults under load, judged from outside. README.md says what is checked, and how to run it.

clients/ sends the load and records it, rig/ runs a cluster and hurts it, and judge/ reads the
record. They share only the history file, and use only the standard library and public interfaces.
"""
