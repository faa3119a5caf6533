# A backup to an unmounted volume succeeded

**Found by.** An independent test of suspected losses (model-run), on d25c06e.

**Symptom.** The backup was written below the mount point and reported as complete. After the next mount, a restore found only the previous one.

**Cause.** An empty mount point cannot be told from a new target.

**Fix.** The cluster records a hash of the path of each directory target, from feature version 4 on. A backup refuses a recorded directory without `backup.json`, unless `--new-target` is given. Every backup that starts a target says so. Requiring a flag for every first backup would have broken each documented script, and a file on the command's machine would not survive a container.

**Tests.** `TestBackupRefusesAnUnmountedTarget`.

**Cost.** Two calls per backup. A script that empties and reuses one path needs the flag. A target is protected only from its first backup at feature version 4.
