@import dev.legate.core.ProjectView
@import dev.legate.core.proto.WriteStamp
@import dev.legate.server.web.page.Page
@param Page page
@param ProjectView project
@param WriteStamp created
@param WriteStamp updated
!{WriteStamp last = updated.getSite().isEmpty() ? created : updated;}
@template.ui.finality(page, project.isFinal(last.getSite(), last.getSequence()), last.getSequence())
