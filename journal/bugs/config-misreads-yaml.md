# The configuration ignored a second document, and read numbers as octal

- **Found by:** An independent tester, which was a model.
- **Symptom:** Keys after `---` had no effect, and the port `025402` became 11010.
- **Cause:** Jackson's `readTree` stops after one document, and converts scalars by YAML 1.1 before the key's type is known. Reading its
  source for the same mistake showed two more: text such as `1.10` became `1.1`, and the alias `*a` became the text `a`.
- **Fix:** `YamlDocument` builds the tree from tokens, and keeps each scalar's text and each key's line. Only the key's type converts it.
  A leading zero is refused rather than read as decimal, because other tools that read the file would disagree.
- **Test:** `NodeConfigTest`.
