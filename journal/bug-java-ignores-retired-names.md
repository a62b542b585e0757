# The Java example trusted a node that was retired by its name alone

**Found by** independent testing.

**How it showed.** Release 0.4.1 added a node from one copy of the operator's folder, and another copy retired it while it was dead. A Java client with the new `clients` folder sent it its password.

**Cause.** That folder has the node's name and not its key. `PawlTls.java` went by keys alone.

**Fix.** It goes by names too, as the library does.

**Test.** `test_the_java_example_refuses_it_by_its_name_if_the_folder_lacks_its_key`.
