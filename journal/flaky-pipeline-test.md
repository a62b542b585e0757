# A test that raced its own pipeline

`the_rest_of_a_pipeline_writes_nothing_once_its_client_has_given_up` failed once in CI: the pipeline's last write had taken effect.

The test pauses two members, sends 50 writes and then the one that must not land, and hangs up 1.25 s after the first reply. A node that has just refused a write refuses the next after one slow round, which is 25 ms.
Fifty of those are also 1.25 s. So the last write began just as the client hung up, and if it began first it rightly succeeded. With the replies printed, and three copies of the test on one busy core, 17 of 60 runs ended that way.
In two more, the last write was refused for lack of a quorum before the hang-up, so the test passed without testing anything.

The pipeline now takes ten times as long as the client waits, and the last reply must be the refusal that a hang-up causes. That passed 60 runs of 60 in the same conditions.
