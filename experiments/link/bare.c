#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <fcntl.h>
#include <unistd.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <time.h>
#define M (1L<<20)
int T=8,F,mode,fd[16];long total=2048*M,step;int phase;int fails;pthread_mutex_t mu[16];
double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec+t.tv_nsec/1e9;}
double cpu(){struct timespec t;clock_gettime(CLOCK_PROCESS_CPUTIME_ID,&t);return t.tv_sec+t.tv_nsec/1e9;}
void*run(void*a){long i=(long)a,n=total/T,base=F==1?i*n:0;int k=F==1?0:i,f=fd[k];char*b=aligned_alloc(4096,M);memset(b,1,M);
if(phase==0&&mode)for(long o=base;o<base+n;o+=step){for(long p=0;p<step;p+=2*M)fallocate(f,0,o+p,1);
 char*r=mmap(0,step+2*M,0,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);char*m=mmap((char*)(((long)r+2*M-1)&-(2*M)),step,PROT_READ,MAP_SHARED|MAP_FIXED,f,o);if(madvise(m,step,25)){if(!fails++)perror("c");}munmap(r,step+2*M);}
if(phase==1)for(long o=base;o<base+n;o+=M/2){pthread_mutex_lock(mu+k);pwrite(f,b,M/2,o);pthread_mutex_unlock(mu+k);}
if(phase==2||phase==3)for(long o=base;o<base+n;o+=M/4)pread(f,b,M/4,o);
return 0;}
int main(int c,char**v){F=atoi(v[1]);mode=atoi(v[2]);step=mode*M;for(int r=0;r<3;r++){printf("F=%d step=%d:",F,mode);
for(int i=0;i<F;i++){fd[i]=open("/dev/shm",O_TMPFILE|O_RDWR,0600);ftruncate(fd[i],total/F);}
for(phase=0;phase<4;phase++){pthread_t t[16];double a=now(),b=cpu();for(long i=0;i<T;i++)pthread_create(t+i,0,run,(void*)i);for(int i=0;i<T;i++)pthread_join(t[i],0);printf("  %.0fms %.2f",(now()-a)*1e3,(cpu()-b)/2);}
double b=cpu();for(int i=0;i<F;i++)close(fd[i]);printf(" free %.2f fails %d\n",(cpu()-b)/2,fails);}}
