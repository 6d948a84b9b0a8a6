# FR1: a command waited out a frozen first front

Found by [giving each role each sickness](../every-role-every-sickness.md).

**How it showed.** While the first front was frozen, each command that uses the API said nothing for a minute, and then worked.

**Cause.** A front may take most of a minute over a write or an export, so each is given that long. A frozen one still accepts connections.

**Fix.** Before its first call, a client of several fronts sends a `HEAD` that needs no work. A front that gives no answer of any kind in five seconds is tried last. To send the call itself to both would repeat long exports and uploads.

**Cost.** One round trip for each command, where there are several fronts. A front that freezes in the middle of a command still costs the minute, once.

**Test.** `sick_fronts::a_command_does_not_wait_out_a_frozen_first_front`, in `commands`.
