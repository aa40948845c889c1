# H6: nothing replaced an etcd that never joined

Found by an outside reviewer of 0.2.0, in a recorded history.

**How it showed.** Once, with five nodes, a restarted one had not voted after 93 s, while its etcd ran and logged nothing.

**Cause.** Why that etcd stuck is still not known. But only a learner had a time limit, and a voter had none.

**Fix.** If the others have a quorum and a node's etcd stays out of it for 20 s, it is restarted, with twice the patience each time. At the third time the node rejoins as a learner.

**Test.** The case of H6. It is a stand-in, with an etcd that is held still, since the original never came again.

**Cost.** A node without a vote asks the others once a second.

**Second reader.** One frozen etcd of three was replaced. That of the only node, or two of three, were not (R25).
