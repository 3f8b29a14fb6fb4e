#include <immintrin.h>
#include <sys/mman.h>
#include <thread>
#include <vector>
#include <barrier>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <algorithm>
#define A5 __attribute__((target("avx512f,avx512bw")))
inline void Small(char*t,const char*f,size_t n){ if(n>=32){memcpy(t,f,32);memcpy(t+n-32,f+n-32,32);} else if(n>=16){memcpy(t,f,16);memcpy(t+n-16,f+n-16,16);} else if(n>=8){memcpy(t,f,8);memcpy(t+n-8,f+n-8,8);} else if(n>=4){memcpy(t,f,4);memcpy(t+n-4,f+n-4,4);} else for(size_t i=0;i<n;i++)t[i]=f[i];}
A5 void S5(char*to,const char*from,size_t n){size_t head=-(uintptr_t)to%64; if(head)_mm512_mask_storeu_epi8(to+head-64,~0ULL<<(64-head),_mm512_maskz_loadu_epi8(~0ULL<<(64-head),from+head-64)); size_t at=head; for(;at+64<=n;at+=64)_mm512_stream_si512((__m512i*)(to+at),_mm512_loadu_si512(from+at)); __mmask64 m=(1ULL<<(n-at))-1; if(m)_mm512_mask_storeu_epi8(to+at,m,_mm512_maskz_loadu_epi8(m,from+at));}
template<int M> inline void Mv(char*t,const char*f,size_t n){ if(M==0){memcpy(t,f,n);return;} if(M==3)return S5(t,f,n);
 size_t h=-(uintptr_t)t%64,e=n-(n-h)%64; if(M==1)memcpy(t,f,h);else Small(t,f,h);
 for(size_t a=h;a<e;a+=64)for(int i=0;i<64;i+=16)_mm_stream_si128((__m128i*)(t+a+i),_mm_loadu_si128((const __m128i*)(f+a+i)));
 if(M==1)memcpy(t+e,f+e,n-e);else Small(t+e,f+e,n-e);}
template<int M,int L> void Run(char*p,const char*src,size_t run){ const size_t S=run*7+108, rows=(22<<20)/S; size_t lead=L/run;
 for(int c=0;c<7;c++){ char*t=p+c*run; size_t o=0; for(size_t r0=0;r0<rows;r0+=40){ size_t n=std::min<size_t>(40,rows-r0); if(o+n*run>200000){o=0; if(M)_mm_sfence();}
  for(size_t i=0;i<n+lead;i++){ if(i<n){char*a=t+(r0+i)*S; if(M==0)for(size_t k=0;k<run;k+=64)__builtin_prefetch(a+k); else{__builtin_prefetch(a);__builtin_prefetch(a+run-1);}} if(i>=lead){Mv<M>(t+(r0+i-lead)*S,src+o,run);o+=run;}}}}}
int main(){ using F=void(*)(char*,const char*,size_t); F f[]={Run<0,8192>,Run<1,8192>,Run<2,8192>,Run<3,8192>,Run<1,2048>,Run<3,2048>}; const char*N[]={"memcpy","sse2","sse2+inline","avx512","sse2/2k","avx512/2k"};
 for(int T:{1,32}) for(size_t run:{148,228,516,1448}){ std::barrier b(T+1); std::vector<std::jthread> t; constexpr int R=7;
 for(int i=0;i<T;i++)t.emplace_back([&]{size_t n=96<<20;auto p=(char*)mmap(0,n,3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);madvise(p,n,MADV_HUGEPAGE);memset(p,1,n);std::vector<char>s(300000,2);for(int r=0;r<R;r++)for(auto g:f){b.arrive_and_wait();for(int k=0;k<4;k++)g(p+k*(24<<20),s.data(),run);b.arrive_and_wait();}munmap(p,n);});
 std::vector<double> v[6]; for(int r=0;r<R;r++)for(int m=0;m<6;m++){b.arrive_and_wait();auto s=std::chrono::steady_clock::now();b.arrive_and_wait();v[m].push_back(4.*((22<<20)/(run*7+108))*run*7*T/(std::chrono::steady_clock::now()-s).count());}
 printf("%2d threads, %4zu:",T,run);for(int m=0;m<6;m++){std::ranges::sort(v[m]);printf(" %s %.1f",N[m],v[m][R/2]);}puts("");}}
