# `disown` ended as unknown where it could have changed nothing

A model found this while it tested local users. etcd's gate hangs up on one of `hall.users`, which looks like a lost answer, so `disown` exited with 4.

It now reads first. If no control node answers that, it sends nothing and exits with 1. That also holds with no majority of the control nodes.

The test is `test_a_listed_users_disown_is_refused_and_not_unknown`.
