# A resumed machine halts

Status: in force. Where the hypervisor counts resumes. The node then halts. Not tried on a real hypervisor.

## The problem

A machine that is resumed from a snapshot with its memory has forgotten what it acknowledged since, and does not know that. It lost data [as a writer](../../bugs/terms/resumed-writer.md), [as a storage node](../../bugs/terms/reverted-bookie.md) and [as a voter](../../bugs/terms/reverted-machine-stays-proven.md).
Three machines cannot outvote it and also survive a crash. That proof assumes that the machine cannot learn of the resume. But the hypervisor knows.

## The options

| Source | Why not |
|---|---|
| The boot id, `CLOCK_BOOTTIME`, a nonce for each connection | They are in the snapshot. |
| The time of day | It is corrected only later. The voters already watch for that step. |
| The kernel's event for a new VM generation id | It arrives some time after the process runs again. |
| **`vm_generation_counter` of the vmclock device** | Chosen. The hypervisor changes it before the guest runs. A live migration changes only the device's `disruption_marker`, which we ignore. |

## The design

A node reads the counter before it opens its disk. It reads it again between deciding on a message and sending it, and halts if it has changed:

- before each request and answer to another node;
- before a storage node acknowledges, fences or answers a read, and before a writer sends an entry;
- before and after each write of a voter's files, and before a leader proposes.

A thread that polls would have been simpler, but a sync takes 3 ms, so some acknowledgement would get out first. With a check before each message, what can still get out was decided before the snapshot. That is a message which the network might as well have delayed.

Mapping the device's page would make the check one load. Java 17 maps no more of a file than its size, which is 0 for a device, so it is one `pread`. Without the device it is one load of a null field.
An interrupt of any reading thread closes a `FileChannel` for all, and ZooKeeper interrupts its threads at each election, so the reader opens it again.

The systemd unit had `PrivateDevices=yes`, which would have hidden the device without a sign. It now binds that one device in, and makes it readable.

## What was not tried

**No real hypervisor.** The machines that we have lack `/dev/vmclock0`. The tests use a file with the layout of the kernel's `struct vmclock_abi`, whose offsets we took from public copies of that header.
So we have not seen the device's `pread`, the counter's change at a real resume, or the unit's new lines under systemd. Nor is the cost of the system call measured.
A checkpoint of the process alone, as with CRIU, changes no counter.

`ResumeIT` pauses a real node under load, changes the file, and sees the node halt and rejoin. It does not show which of the checks came first.
