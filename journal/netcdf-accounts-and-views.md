# Accounts and views in the netCDF layer

## Accounts

Release 0.6.0 kept a launch's settings, the skeletons and the notes in `.sluice-netcdf`, whoever had made that. In a
folder like `/tmp`, another account could make it first and take a model's records. And a colleague who had made it in
good faith stopped everybody else.

| Option | Why not, or why |
|---|---|
| Refuse another's folder, as nodes do | Colleagues could not share a folder |
| Make it as `/tmp` is, for all | Its owner can still replace what is in it, and notes have names that anybody can guess |
| Always `.sluice-netcdf-UID` | 0.6.0's folders need the old name anyway, and a folder that is copied to another site would lose its notes |
| **The plain name for the first, and numbered ones for the others** | Chosen. An account that has a numbered one keeps to it, even once the plain one has gone |

The folder is readable by the umask, since colleagues read stubs, but only its owner writes in it. A launch's own folder
has the mode 700. A stub names a stream to rewind and folders to write in, so one that is opened for writing must be the
account's. Its folders must belong to its owner, unless whoever could have made them could have replaced the stub too.

Some file systems show an account's files under another number, as NFS does with root's. A plain comparison would have
refused those. So when the numbers differ, the layer makes a file there, and believes the owner that this gets.

Whoever can rename files in the run's folder can also replace the model and its input. Against such an account, only the
settings and the receipts are checked.

## Views

`{file}` is a few hundred bytes that point into the cluster. `cp {file} kept.nc` exited with 0, and the step was freed.

The first fix was a receipt, which the layer renames when it opens the view. It was broken within minutes by
`cp {file} kept-$(cdo showtime {file}).nc`.

| Option | Why not, or why |
|---|---|
| Write a real file for each step | Exact, but a copy of the whole step, even for a tool that reads one variable |
| Ask that values were read | Refuses a command that needs only the header, and misses `cdo ... && cp` |
| Watch the file with inotify, or its access time | CDO, NCO and xarray read its first bytes themselves, and look the same as `cp` |
| Search for copies afterwards | They may be anywhere, or compressed |
| Stand before `open`, and blame processes that never call netCDF | Misses a Python script that does both, and blames `head` |
| **Stand before the calls that reach the file's end** | Chosen |

A view ends with a mark, behind a hole of more than one block, so no look at its start reaches that. `read` and `fread`
fail if they return the mark from a view, and so do `sendfile`, `copy_file_range` and a clone, on a view. That stops `cp`, `cat`,
`gzip`, `tar` and Python's `shutil`. The receipt is renamed too, for a script that ignores the failure. It is a second
name of the view, so its count of links tells `mv` and `ln` from `rm`, which is harmless.

The first version lacked `fread`, and so missed `bzip2` and `zstd`, and its hole was shorter than what `file` reads. A
copy by a static program, or through `mmap`, is seen only if nothing opened the view.
