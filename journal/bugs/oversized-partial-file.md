# A refused LFS upload stalled a stream

- **Found by** an independent tester, a model.
- **Symptom:** after an upload with too large a size was refused, the real object could not be delivered to that site.
- **Cause:** the partial file was named by the hash alone, so the delivery resumed beyond the end of the file.
- **Fix:** the name also has the announced size.
- **Cost:** a transfer that the upgrade interrupts starts again.
- **Test:** `FileStoreTest.uploadWithAWrongSizeDoesNotAffectTheRealFile`.
