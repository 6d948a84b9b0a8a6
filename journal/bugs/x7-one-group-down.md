# X7: while one group was down, the other groups' phones were refused too

Found by the independent review of `998b8ca`.

**How it showed.** With 3,500 retries waiting for a dead group, a front refused 34 of 40 views, although its other group was healthy.

**Cause.** A front left idle groups out when it asked whether every group was backed up. Refusing views then kept the healthy group idle. The relay's single backlog had the same fault.

**Fix.** Both refuse views only if no group on offer is idle.

**Test.** `fronts::a_group_that_is_down_holds_up_only_its_own_phones` in `attacks`.

**Cost.** If only some groups are overloaded, their excess is refused as uploads and not as views.

## The attempt to break it
With encapsulated retries for a group that is down, the relay still refuses the healthy group's phones, since it cannot see their groups. A test shows that, and it is [X7b](x7b-encapsulated-retries-stopped-every-group.md).
