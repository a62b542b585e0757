# `pawl dev` in a real cluster's folder halted or stopped that cluster

Found by independent testing. With five hosts every shard halted. With nine, Ctrl-C made all the real nodes exit.

**Cause.** It took any planned folder, and looked only whether the ports were free on 127.0.0.1. It then started a clone of every node, and sent its orders to the real addresses.

**Fix.** It refuses a folder in which an active node is not on loopback, and tries each port at that node's own address.

**Cost.** A trial that was planned with this machine's public name needs `pawl node`.

**Test.** `the_folder_of_a_cluster_on_other_hosts_is_refused`.
