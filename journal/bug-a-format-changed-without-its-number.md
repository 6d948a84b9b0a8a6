# A phone's format changed without its number

**How it showed.** By reading. The stored pending upload gained `inquired` in `30bf2f98`, and `log_size` in `f6a72805`, while the state file stayed at format 2.

**Who was affected.** Not 0.1, whose format 1 has its own reader. But `0a02a54c` had been on the main branch with format 2. A folder that it wrote while an upload was pending was refused as "written by another version", for good.
Nothing was misread or erased, since the decoder demands every field. The phone just never recorded or uploaded again.

**Fix.** The state has format 3, and format 2 is read as `0a02a54c` wrote it. We did not add readers for the two layouts in between, which were never at the tip of the main branch. They are refused, and left as they are.
To try each layout in turn would have needed no new number, but an older SDK could then not tell a newer file by its number.

**Test.** `a_folder_of_format_2_keeps_its_pending_upload_and_all_its_events` opens [files that that commit wrote](../fixtures/README.md), and failed with `UnknownFormat`.
