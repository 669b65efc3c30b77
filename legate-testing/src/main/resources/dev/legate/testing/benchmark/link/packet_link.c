// A wide-area link for TCP over IPv4, on the TUN device named by the only argument.
//
// A packet to 198.18.S.T travels from site S to site T. It returns to this host from 198.18.T.S,
// so the reply takes the opposite route. Each line of standard input sets one route:
//
//   S T DELAY_NANOS BITS_PER_SECOND LOSS_PROBABILITY
//
// The device has segmentation offload, as a network card does, so a read yields a burst of
// segments. Loss, queueing and bandwidth apply to each segment.

#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <linux/virtio_net.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { MAX_SITE_COUNT = 10, NANOS_PER_SECOND = 1000000000 };

static const uint32_t NETWORK = 0xc6120000;  // 198.18.0.0/16, reserved for benchmarks
static const uint32_t HOST_ADDRESS = NETWORK + 1;
// The bottleneck's buffer. A segment that would wait longer is dropped.
static const int64_t MAX_QUEUE_NANOS = 50 * 1000 * 1000;

struct __attribute__((packed)) frame {
  struct virtio_net_hdr offload;
  struct iphdr ip;
  struct tcphdr tcp;
  uint8_t options_and_payload[];
};

struct delivery {
  struct delivery *next;
  int64_t due_nanos;
  size_t size;
  uint8_t frame[];
};

struct route {
  pthread_mutex_t lock;
  pthread_cond_t has_delivery;
  bool is_configured;
  int64_t delay_nanos;
  double nanos_per_byte;
  double loss_probability;
  // When the bottleneck has sent all that it has accepted.
  int64_t idle_nanos;
  struct delivery *first, *last;
};

static struct route routes[MAX_SITE_COUNT][MAX_SITE_COUNT];
static int device;

static int64_t read_clock_nanos(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (int64_t)now.tv_sec * NANOS_PER_SECOND + now.tv_nsec;
}

static size_t get_header_size(const struct frame *frame) {
  return sizeof frame->ip + frame->tcp.doff * 4;
}

static uint16_t compute_checksum(struct iphdr header) {
  uint16_t words[sizeof header / 2];
  header.check = 0;
  memcpy(words, &header, sizeof header);
  uint32_t sum = 0;
  for (size_t index = 0; index < sizeof words / sizeof *words; index++) {
    sum += words[index];
    sum = (sum & 0xffff) + (sum >> 16);
  }
  return ~sum;
}

// Queues the payload bytes [start, end) of `burst` as one frame. The caller holds the route's lock.
static void enqueue_range(struct route *route, const struct frame *burst, size_t start, size_t end) {
  size_t header_size = get_header_size(burst);
  size_t payload_offset = sizeof burst->offload + header_size;
  struct delivery *delivery = malloc(sizeof *delivery + payload_offset + end - start);
  if (delivery == NULL) err(1, "malloc");
  *delivery = (struct delivery){.due_nanos = route->idle_nanos + route->delay_nanos,
                                .size = payload_offset + end - start};
  memcpy(delivery->frame, burst, payload_offset);
  memcpy(delivery->frame + payload_offset, (const uint8_t *)burst + payload_offset + start, end - start);

  struct frame *frame = (struct frame *)delivery->frame;
  // The kernel verifies no TCP checksum that is still to be computed.
  frame->offload.flags = VIRTIO_NET_HDR_F_NEEDS_CSUM;
  frame->offload.csum_start = sizeof frame->ip;
  frame->offload.csum_offset = __builtin_offsetof(struct tcphdr, check);
  frame->offload.hdr_len = header_size;
  if (end - start <= frame->offload.gso_size) frame->offload.gso_type = VIRTIO_NET_HDR_GSO_NONE;
  if (header_size + end < ntohs(burst->ip.tot_len)) frame->tcp.fin = frame->tcp.psh = 0;
  frame->tcp.seq = htonl(ntohl(burst->tcp.seq) + start);
  frame->ip.tot_len = htons(header_size + end - start);
  frame->ip.saddr = htonl(NETWORK | __builtin_bswap16(ntohl(burst->ip.daddr)));
  frame->ip.daddr = htonl(HOST_ADDRESS);
  frame->ip.check = compute_checksum(frame->ip);

  *(route->first == NULL ? &route->first : &route->last->next) = delivery;
  route->last = delivery;
  pthread_cond_signal(&route->has_delivery);
}

// Queues each run of consecutive segments that survive. The caller holds the route's lock.
static void transmit_burst(struct route *route, const struct frame *burst) {
  size_t header_size = get_header_size(burst);
  size_t payload_size = ntohs(burst->ip.tot_len) - header_size;
  size_t segment_size = burst->offload.gso_type ? burst->offload.gso_size : payload_size;
  int64_t now_nanos = read_clock_nanos();
  if (route->idle_nanos < now_nanos) route->idle_nanos = now_nanos;

  size_t run_start = 0, offset = 0;
  bool has_run = false;
  do {
    size_t end = offset + segment_size < payload_size ? offset + segment_size : payload_size;
    if (route->idle_nanos - now_nanos > MAX_QUEUE_NANOS || drand48() < route->loss_probability) {
      if (has_run) enqueue_range(route, burst, run_start, offset);
      has_run = false;
      run_start = end;
    } else {
      route->idle_nanos += (header_size + end - offset) * route->nanos_per_byte;
      has_run = true;
    }
    offset = end;
  } while (offset < payload_size);
  if (has_run) enqueue_range(route, burst, run_start, payload_size);
}

static void *receive_bursts(void *unused) {
  static uint8_t buffer[sizeof(struct virtio_net_hdr) + IP_MAXPACKET];
  const struct frame *burst = (const struct frame *)buffer;
  while (read(device, buffer, sizeof buffer) >= 0) {
    uint32_t destination = ntohl(burst->ip.daddr);
    unsigned source_site = (destination >> 8) & 0xff, target_site = destination & 0xff;
    if (burst->ip.version != 4 || burst->ip.ihl * 4 != sizeof burst->ip ||
        burst->ip.protocol != IPPROTO_TCP || source_site >= MAX_SITE_COUNT ||
        target_site >= MAX_SITE_COUNT) {
      continue;
    }
    struct route *route = &routes[source_site][target_site];
    pthread_mutex_lock(&route->lock);
    if (route->is_configured) transmit_burst(route, burst);
    pthread_mutex_unlock(&route->lock);
  }
  err(1, "read from the device");
  return unused;
}

static void *deliver_frames(void *argument) {
  struct route *route = argument;
  while (true) {
    pthread_mutex_lock(&route->lock);
    while (route->first == NULL) pthread_cond_wait(&route->has_delivery, &route->lock);
    struct delivery *delivery = route->first;
    route->first = delivery->next;
    pthread_mutex_unlock(&route->lock);

    struct timespec due = {delivery->due_nanos / NANOS_PER_SECOND, delivery->due_nanos % NANOS_PER_SECOND};
    if (delivery->due_nanos > read_clock_nanos()) clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &due, NULL);
    if (write(device, delivery->frame, delivery->size) < 0) err(1, "write to the device");
    free(delivery);
  }
}

static void start_thread(void *(*function)(void *), void *argument) {
  pthread_t thread;
  if (pthread_create(&thread, NULL, function, argument) != 0) errx(1, "cannot start a thread");
}

// Runs until standard input ends.
int main(int argument_count, char **arguments) {
  if (argument_count != 2) errx(2, "usage: packet_link DEVICE");
  struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR};
  snprintf(request.ifr_name, sizeof request.ifr_name, "%s", arguments[1]);
  device = open("/dev/net/tun", O_RDWR);
  if (device < 0 || ioctl(device, TUNSETIFF, &request) < 0 ||
      ioctl(device, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4) < 0) {
    err(1, "open the device %s", arguments[1]);
  }
  for (int source = 0; source < MAX_SITE_COUNT; source++) {
    for (int target = 0; target < MAX_SITE_COUNT; target++) {
      pthread_mutex_init(&routes[source][target].lock, NULL);
      pthread_cond_init(&routes[source][target].has_delivery, NULL);
    }
  }
  start_thread(receive_bursts, NULL);

  unsigned source, target;
  double delay_nanos, bits_per_second, loss_probability;
  while (scanf("%u %u %lf %lf %lf", &source, &target, &delay_nanos, &bits_per_second, &loss_probability) == 5) {
    if (source >= MAX_SITE_COUNT || target >= MAX_SITE_COUNT) errx(2, "no route from %u to %u", source, target);
    struct route *route = &routes[source][target];
    pthread_mutex_lock(&route->lock);
    if (!route->is_configured) start_thread(deliver_frames, route);
    route->is_configured = true;
    route->delay_nanos = delay_nanos;
    route->nanos_per_byte = 8.0 * NANOS_PER_SECOND / bits_per_second;
    route->loss_probability = loss_probability;
    pthread_mutex_unlock(&route->lock);
  }
  return 0;
}
