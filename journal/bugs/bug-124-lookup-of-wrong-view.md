# Bug 124: a link of the dashboard reads the wrong view

- **Found by:** an independent tester (a model).
- **Symptom:** A second stage's hot key, or a link with an unknown view, gave "Not found" or the answer of another view.
- **Cause:** The link had no stage, and the page did not know the views of a stage. An unknown view became the empty name, which selects the default view.
- **Fix:** `/v1/job` has `views_by_stage`, and the link names its stage. An unknown view, or a stage without one, gets a message and no read.
- **Cost:** One more field in `/v1/job`.
- **Test:** "links a hot key to a view of its stage, and refuses an unknown view" in `dashboard.test.js`.
- **Control:** Its browser tests fail with the scripts of 0.2.0's page.
