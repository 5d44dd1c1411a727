# A node asks the kernel whether a tokens file is finished

## The problem

A node took a changed tokens file once its text had stood for a second. A writer that paused after a line so cut off every later token, and
their jobs ended. One that stopped inside a new token had that token's first characters admitted. 0.4 guarded against part of the second case by remembering the words of earlier texts.

## Options

| option | why not, or why |
| --- | --- |
| Wait longer | Any wait can be outlasted, and it delays every revocation |
| Require a closing line, such as `end` | No existing file has one |
| Require a last line break, always | It does not see a pause between lines. It would also stop nodes whose mounted secret has none |
| Remove tokens only if the file was renamed into place | A revocation that was made in an editor would not apply |
| Take a file lease, or look through `/proc` | A lease needs the file's owner, and signals the JVM. `/proc` hides other users' editors |
| inotify's "closed after writing" | Chosen |

A file that a program has written to and not closed is not taken. A file that was overwritten must also end with a line break, since a writer that died has closed it
too. A file that was renamed into place, which is how Kubernetes changes a secret, needs neither. The same rule covers certificates, and the memory of earlier words is gone.

Two cases remain, which look exactly like a finished, shorter file: a writer that closes the file after a whole line, and one on another machine of a network file system.
