// The floor of the write latency on a set of machines. Each one runs a generator, a leader and two followers.
// The generator sends 3,900 writes a second at 1 ms intervals. Every 10 ms, the leader's only thread reads them, sends
// them to the next two hosts, syncs them, and answers after the first follower's sync. With one host it only syncs.
// Each second, the leader switches between 0, 4 and 8 extra thread hand-offs, which shows the cost of one.
// build: cc -O2 -pthread write_floor.c -lm
// usage: write_floor DIRECTORY SECONDS PORT OWN_INDEX HOST...
#define _GNU_SOURCE
#include <fcntl.h>
#include <math.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { RATE = 3900, MAX_BATCH = 8192, FILE_BYTES = 16 << 20, VARIANT_COUNT = 3, HAND_OFF_STEP = 4, WARM_UP_S = 3 };
struct record { double scheduled_s; char value[184]; };
static const char *directory;
static int leader_fd, follower_fds[2], follower_count;
static sem_t relay_signals[VARIANT_COUNT][VARIANT_COUNT * HAND_OFF_STEP];

static double get_time_s(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

static struct timespec to_timespec(double seconds) { return (struct timespec){seconds, fmod(seconds, 1) * 1e9}; }

static long check_result(long result, const char *operation) {
  if (result < 0) perror(operation), exit(1);
  return result;
}

static void start_thread(void *(*function)(void *), void *argument) {
  pthread_t thread;
  pthread_create(&thread, NULL, function, argument);
}

static int create_log(void) {
  int fd = check_result(open(directory, O_TMPFILE | O_WRONLY, 0600), directory);
  static char zeros[4096];
  for (int offset = 0; offset < FILE_BYTES; offset += sizeof zeros) check_result(write(fd, zeros, sizeof zeros), "write");
  check_result(fsync(fd), "fsync");
  return fd;
}

static void append_to_log(int fd, const void *bytes, int length) {
  if (lseek(fd, 0, SEEK_CUR) + length > FILE_BYTES) lseek(fd, 0, SEEK_SET);
  check_result(write(fd, bytes, length), "write");
  check_result(fdatasync(fd), "fdatasync");
}

static int disable_nagle(int fd) {
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  return fd;
}

static void *run_follower(void *listener_fd) {
  int log_fd = create_log(), fd = disable_nagle(accept((long)listener_fd, NULL, NULL)), length;
  char *bytes = malloc(MAX_BATCH * sizeof(struct record));
  while (recv(fd, &length, sizeof length, MSG_WAITALL) > 0 && recv(fd, bytes, length, MSG_WAITALL) == length) {
    append_to_log(log_fd, bytes, length);
    send(fd, "", 1, 0);
  }
  return NULL;
}

static void *run_relay(void *argument) {
  for (sem_t *input = argument;; sem_post(input + 1)) sem_wait(input);
  return NULL;
}

static void *run_leader(void *log_fd) {
  static struct { int unused, length; struct record records[MAX_BATCH]; } batch;
  long sent_count = 0, reply_counts[2] = {0};
  for (double tick_s = get_time_s();; tick_s = fmax(tick_s + 0.01, get_time_s() - fmod(get_time_s() - tick_s, 0.01))) {
    struct timespec tick = to_timespec(tick_s);
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &tick, NULL);
    batch.length = recv(leader_fd, batch.records, sizeof batch.records, MSG_DONTWAIT);
    if (batch.length <= 0) continue;
    for (int index = 0; index < follower_count; index++) send(follower_fds[index], &batch.length, 4 + batch.length, 0);
    append_to_log((long)log_fd, batch.records, batch.length);
    for (sent_count++; follower_count && reply_counts[0] < sent_count && reply_counts[1] < sent_count;) {
      poll((struct pollfd[]){{follower_fds[0], POLLIN}, {follower_fds[1], POLLIN}}, 2, -1);
      char replies[4096];
      for (int index = 0; index < 2; index++)
        reply_counts[index] += fmax(0, recv(follower_fds[index], replies, sizeof replies, MSG_DONTWAIT));
    }
    int variant = (long)tick_s % VARIANT_COUNT;
    if (variant > 0) {
      sem_post(&relay_signals[variant][0]);
      sem_wait(&relay_signals[variant][variant * HAND_OFF_STEP - 1]);
    }
    send(leader_fd, batch.records, batch.length, 0);
  }
  return NULL;
}

static int connect_to_follower(const char *host, const char *port) {
  struct addrinfo *address;
  if (getaddrinfo(host, port, &(struct addrinfo){.ai_family = AF_INET}, &address)) fprintf(stderr, "unknown host %s\n", host), exit(1);
  for (int attempt = 0; attempt < 300; attempt++, usleep(100000)) {
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(fd, address->ai_addr, address->ai_addrlen) == 0) return disable_nagle(fd);
    close(fd);
  }
  return check_result(-1, host);
}

static double read_steal_s(void) {
  double steal_ticks = 0;
  FILE *file = fopen("/proc/stat", "r");
  check_result(fscanf(file, "cpu %*d %*d %*d %*d %*d %*d %*d %lf", &steal_ticks), "/proc/stat");
  fclose(file);
  return steal_ticks / sysconf(_SC_CLK_TCK);
}

static int compare_doubles(const void *left, const void *right) {
  return (*(double *)left > *(double *)right) - (*(double *)left < *(double *)right);
}

static void print_latencies(int variant, double *latencies_ms, long count) {
  qsort(latencies_ms, count, sizeof(double), compare_doubles);
  printf("hand_offs=%d p50=%.1f p90=%.1f p99=%.1f p99.9=%.1f percent_over_25_35_50_100_ms=", variant * HAND_OFF_STEP,
         latencies_ms[count / 2], latencies_ms[count * 9 / 10], latencies_ms[count * 99 / 100], latencies_ms[count * 999 / 1000]);
  for (long limit_index = 0, index = 0; limit_index < 4; limit_index++) {
    while (index < count && latencies_ms[index] <= (int[]){25, 35, 50, 100}[limit_index]) index++;
    printf("%.2f%c", 100.0 * (count - index) / count, limit_index < 3 ? ',' : '\n');
  }
}

// Measures each write from its scheduled time, and then continues the load for the hosts that started later.
static void run_generator(int fd, int seconds) {
  static struct record records[MAX_BATCH];
  double *latencies_ms[VARIANT_COUNT], next_s = get_time_s(), start_s = next_s + WARM_UP_S, send_s = 0;
  long counts[VARIANT_COUNT] = {0}, pending_count = 0;
  for (int variant = 0; variant < VARIANT_COUNT; variant++) latencies_ms[variant] = calloc(seconds * RATE, sizeof(double));
  double start_steal_s = read_steal_s();
  for (double now_s; (now_s = get_time_s()) < start_s + seconds + WARM_UP_S;) {
    if (now_s >= send_s) {
      int count = 0;
      for (; next_s <= now_s && pending_count < MAX_BATCH; next_s -= log(1 - drand48()) / RATE, pending_count++)
        records[count++].scheduled_s = next_s;
      send(fd, records, count * sizeof(struct record), 0);
      send_s = now_s + 0.001;
    }
    struct timespec timeout = to_timespec(send_s - now_s);
    if (ppoll(&(struct pollfd){fd, POLLIN}, 1, &timeout, NULL) <= 0) continue;
    long length = check_result(recv(fd, records, sizeof records, 0), "recv"), remainder = length % sizeof(struct record);
    if (remainder) length += recv(fd, (char *)records + length, sizeof(struct record) - remainder, MSG_WAITALL);
    now_s = get_time_s();
    for (int index = 0; index < length / (long)sizeof(struct record); index++, pending_count--) {
      double scheduled_s = records[index].scheduled_s;
      int variant = (long)scheduled_s % VARIANT_COUNT;
      if (scheduled_s >= start_s && scheduled_s < start_s + seconds)
        latencies_ms[variant][counts[variant]++] = (now_s - scheduled_s) * 1000;
    }
  }
  printf("steal_percent=%.1f\n", 100 * (read_steal_s() - start_steal_s) / (seconds + 2 * WARM_UP_S) / sysconf(_SC_NPROCESSORS_ONLN));
  for (int variant = 0; variant < VARIANT_COUNT; variant++) print_latencies(variant, latencies_ms[variant], counts[variant]);
}

int main(int argc, char **argv) {
  if (argc < 6 || argc == 7 || atoi(argv[2]) < VARIANT_COUNT) {
    fprintf(stderr, "usage: write_floor DIRECTORY SECONDS PORT OWN_INDEX HOST...; at least 3 s, and 1 or at least 3 hosts\n");
    return 2;
  }
  signal(SIGPIPE, SIG_IGN);
  directory = argv[1];
  int host_count = argc - 5, own_index = atoi(argv[4]), fds[2];
  long listener_fd = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(listener_fd, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
  struct sockaddr_in address = {AF_INET, htons(atoi(argv[3]))};
  check_result(bind(listener_fd, (struct sockaddr *)&address, sizeof address), "bind");
  listen(listener_fd, 2);
  follower_count = host_count == 1 ? 0 : 2;
  for (int index = 0; index < follower_count; index++) {
    start_thread(run_follower, (void *)listener_fd);
    follower_fds[index] = connect_to_follower(argv[5 + (own_index + 1 + index) % host_count], argv[3]);
  }
  for (int variant = 1; variant < VARIANT_COUNT; variant++) {
    for (int index = 0; index < variant * HAND_OFF_STEP; index++) sem_init(&relay_signals[variant][index], 0, 0);
    for (int index = 0; index < variant * HAND_OFF_STEP - 1; index++) start_thread(run_relay, &relay_signals[variant][index]);
  }
  check_result(socketpair(AF_UNIX, SOCK_STREAM, 0, fds), "socketpair");
  for (int index = 0; index < 2; index++)
    check_result(setsockopt(fds[index], SOL_SOCKET, SO_SNDBUFFORCE, &(int){16 << 20}, sizeof(int)), "SO_SNDBUFFORCE (needs root)");
  leader_fd = fds[0];
  start_thread(run_leader, (void *)(long)create_log());
  run_generator(fds[1], atoi(argv[2]));
}
