# The audit log had another time than `PAWL.INFO`, and accused a good password

**Found by** independent testing.

## The time

Through a proxy, 172 of 200 plain `SET`s had a time in the log that was up to 20 ms after the register's. Release 0.4.1 has no such gap. Such a write comes twice: once to get an offer, and once to accept it. The record had the first time, and the line the second.

A worker that audits now remembers the time of each open offer, and gives it to the copy that accepts within 10 s. It keeps at most 16,384. The test is [`audit_time_differs_from_info`](../testing/bugs/mended/audit_time_differs_from_info.py).

## The reason

A node that was cut off during `user rotate` told a client that it could not be sure of the new password, and logged `wrong-password`. Release 0.4.1 logs that too. Both refusals had one reason, and this one now has `unknown-password`. `pawl_wrong_passwords_total` still counts every refused login, so that guesses at such a node raise the alert. The test is [`audit_accuses_good_password`](../testing/bugs/mended/audit_accuses_good_password.py).
