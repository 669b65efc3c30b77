package dev.legate.federation.stream;

import dev.legate.federation.link.PeerLink;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.site.LocalSite;
import java.util.concurrent.Semaphore;

/**
 * What all streams from this node to one peer share.
 *
 * @param snapshotSlots bounds the snapshots whose packs are built and kept at one time
 */
record StreamContext(
    LocalSite site,
    SiteTransport transport,
    PeerLink link,
    Acknowledgements acknowledgements,
    DeliveryMeters meters,
    StreamProgress progress,
    Semaphore snapshotSlots) {}
