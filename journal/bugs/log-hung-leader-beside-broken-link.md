# A leader with a hung disk kept its groups beside a broken link

**Found by** an independent test of the log (model-run), which once saw strong reads fail for 73 s. We had no record of that run, and scripted the possible topologies.

**Symptom.** The leader's disk hung while its link to one follower was broken. No write committed, although the two followers were healthy and connected.

**Cause.** A leader notices its slow disk when its followers commit without it, and resigns only if it reaches a majority of successors. With one follower it does neither, and its heartbeats keep that follower from campaigning.

**Fix.** A follower whose leader has refused leadership for 2 s campaigns when another voter asks it for a pre-vote. We rejected a transfer by the leader: if the unreachable node is dead, nobody can win the election, and reads stop too.

**Not bugs.** If the hung node is the one in the middle, no two healthy nodes are connected, so there is no quorum. That fits the failed strong reads. The same test saw a restarted end of the broken link stay unready for 45 s.
An end is no caught-up voter of the groups that the other end leads, so restarting the third node would stop them. It must stay unready, as the manual now says.

**Test.** `TestFollowersReplaceALeaderWithAHungDiskBesideABrokenLink` failed without the fix.
