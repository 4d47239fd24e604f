# Cluster version

Peers needed equal wire versions, so no upgrade that changed a format could roll. These choices were made by reasoning, without measurements.

| question | rejected | chosen |
| --- | --- | --- |
| What selects a frame's format? | The version of each connection. A relay forwards frames unchanged, and a log entry reaches every replica. | The cluster version. One range of numbers covers frames and stored formats. |
| Who raises it? | The nodes, once all are upgraded. The last restart would end the possibility of a downgrade. | An operator's command. |
| How does it know that all nodes support it? | Their status. A node can return to the old binary before the commit, or receive a new format before it learns the version. | Each node first stores the version that its binary must support. |
| Where is it committed? | As a change of the topology, which links already spread. Cluster files list those changes, so a file would enable formats in a rebuilt cluster. | A record of its own. The command announces it, and a node whose binary is ahead of it reads it every 5 s. |

One exception: the [processes in a position report](bug-new-clone-with-new-peer-loses-commit.md) depend on the receiver's session. No other node reads or stores them.

No format depends on it yet. The test upgrades real processes under load from the range 4 to the range 4 to 5.
