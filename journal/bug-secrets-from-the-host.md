# Key exchanges took their secrets from the operating system

**Who found it.** A reading of the code.

**How it showed.** A node whose enclave gave the same numbers each time still offered a new key share in each handshake. So the secret came from elsewhere. A host that answers `getrandom` could have chosen it, and then read and forged any link.

**What caused it.** The key exchanges that rustls has for `ring` ask the system, whatever source the provider names.

**How it was fixed.** A node has key exchanges of its own, for X25519 and P-256. They draw the secret from the enclave, and leave the arithmetic to `ring`. The library and the operator are not on the host's machines, and keep the stock ones.

**What that cost.** `ring` takes a secret only through a type that it has deprecated. When it removes that, the build will fail, and the exchanges will need another library. Two more libraries in the enclave today seemed the worse choice.

**Which test shows it.** `the_secret_of_a_nodes_key_exchange_is_its_enclaves`, in `tools/plan/tests/plan/tls.rs`.
